# firth-06: a program is refused once the holder of 0.3.0 that started it exits

State: fixed

Found by: the tester `firth`, a model. It came with the fix of rows-02, and was in no release.

Showed: A script of 0.3.0 released two leases, started this release's `put`, and exited. The `put` exited with 6.

Cause: An odd period was taken to mean "started under leases", but 0.3.0 numbers its periods 0, 1, 2.

Fix: This release's periods begin at 2^28, and only those have that meaning.

Test: `tests/leases/test_missing_holder_files.py`.
