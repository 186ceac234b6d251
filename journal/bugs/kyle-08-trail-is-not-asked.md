# kyle-08: a sound recovery of a `head` that was put back needs `--discard`

State: fixed

Found by: the tester `kyle`, a model.

Showed: Its checkout had slept through a collection, and then synced. The trail was whole.

Cause: Since loss-81, the store's own `head` needs a proof of descent, but `RecoverySurvey._take` reads the trail for it
only if a recovery lies between.

Fix: While a `head` is in doubt, the segments and the trail of every place are read.

Cost: Those reads, only where the recovery has no proof without them.

Test: In `tests/copies/test_head_from_before_a_collection.py`.
