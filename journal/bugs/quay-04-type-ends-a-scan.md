# quay-04: a typed scan ends early if its type raises `StopIteration`

State: fixed

Found by: a tester, a model.

Showed: A scan gave 448 of 2,000 records, and no error.

Cause: The exception came through `map`, and passed for the end.

Fix: `decode_as` turns it into `InvalidInput`.

Cost: None.

Test: `test_a_type_cannot_end_a_scan_early` in `tests/queries/test_retried_scans.py`.
