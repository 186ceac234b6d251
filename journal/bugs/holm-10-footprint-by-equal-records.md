# holm-10: a footprint joins two histories that have equal records

State: fixed

Found by: a tester, a model.

Showed: A checkout leapt from a rolled-back history to one with the same records. A recovery in it then deleted the
first history's backup, with no `--discard`.

Cause: The fix of hull-12 noted every leap that could lose no record.

Fix: It notes only those that a chain proves.

Cost: A leap that equal records allow is not checked against the trail, so that proof may be missed.

Test: `test_a_leap_to_another_history_with_equal_records_proves_nothing`, in `tests/copies/test_footprints.py`.
