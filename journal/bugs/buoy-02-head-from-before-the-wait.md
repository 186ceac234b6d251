# buoy-02: a `head` from before `upgrade` turned the wait on takes a write

State: open

Found by: a tester, a model.

Showed: With that `head` put back, two writers won one key, and a lease got generation 3 after 4.

Cause: That `head` says that the wait is off, and on Amazon S3 a writer believes it.

Fix: None was tried. Any round could turn the wait on unless the store's record says that it is off by choice.
`wait-for-spares off` must then write that record first, and a store of 0.3.0 would start to wait with no `upgrade`.
Writers of 0.3.0 would still go on.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
