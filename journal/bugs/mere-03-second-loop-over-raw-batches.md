# mere-03: a second loop over `raw_batches()` gave no records

State: fixed

Found by: the tester `mere`, a model. 0.3.0 has it too.

Showed: It ended at once, where a second loop over the scan raises. A listing that was awaited twice gave `[]`.

Cause: Only `Scan.__iter__` had the guard.

Fix: Both loops share it, and a listing refuses a second `await`.

Test: The last two in `tests/api/test_interrupted_scans.py`.
