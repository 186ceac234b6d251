# buoy-02: a `head` from before `upgrade` turned the wait on takes a write

State: fixed

Found by: a tester, a model.

Showed: With that `head` put back, two writers won one key, and a lease got generation 3 after 4.

Cause: That `head` says that the wait is off, and on Amazon S3 a writer believes it.

Fix: Every round turns the wait on, unless the store's record says that it is off by choice. So `wait-for-spares off`
writes that record first. Earlier rounds' spares have names that nobody can foretell, so the round that turns the wait
on also lists later rounds, and is stated in the anchor.

Reading the anchor with the wait off was not built. It would add a GET to every write of the stores that chose speed.

Cost: A store of 0.3.0 starts to wait at this release's first write, with no `upgrade`. That write takes about five more
trips.

Test: `tests/copies/test_heads_without_spares.py`.
