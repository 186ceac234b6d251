# kyle-08: a sound recovery of a `head` that was put back needs `--discard`

State: open

Found by: the tester `kyle`, a model.

Showed: Its checkout had slept through a collection, and then synced. The trail was whole.

Cause: Since loss-81, the store's own `head` needs a proof of descent, but `RecoverySurvey._take` reads the trail for it
only if a recovery lies between.

Fix: None yet. The tester had it read the trail for every live place, and the case passed. The suite has not run on
that.

Test: In `tests/known_issues/test_open_refused_recoveries.py`.
