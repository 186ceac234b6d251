# firth-07: a holder's failing reads of old history block its catch-up

State: fixed

Found by: the tester `firth`, a model. It came with the fix of job-52, and was in no release.

Showed: Old segments answered 500 while a holder watched from the start. Its `put` raised `Unavailable` after 27 s.

Cause: A download kept its turn through all of its retries, and the new commit's attachment waited behind those.

Fix: It gives up its turn at its first failure.

Cost: Retries are outside the limit. A request that hangs keeps its turn until it times out.

Test: `test_a_holders_failing_downloads_hold_up_no_others` in `tests/replica/test_full_link.py`.
