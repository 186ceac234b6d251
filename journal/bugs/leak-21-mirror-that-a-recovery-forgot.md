# leak-21: a recovery from before `mirror set` forgets the mirror

State: open

Found by: a tester, a model.

Showed: The bucket was lost, and recovered in a checkout from before `mirror set`. An erasure exited 0, and the mirror
kept the value.

Cause: Only a system record names the mirror, and that was among the lost writes.

Fix: It is only narrowed. Every recovery's report says that a missing write may have set a mirror, which must be emptied
by hand. No fix exists: neither the bucket nor that checkout holds the mirror's name, so the value stays there until
the user acts.

Cost: One more sentence in the report.

Test: `tests/known_issues/test_open_forgotten_mirror.py`.
