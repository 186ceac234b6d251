# lead-12: a damaged copy that history has passed is never repaired

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** It refused every read as diverged. And with its state deleted, `verify` exited with 9.

**Cause:** The copy was checked against its digest before the trail was asked, and any failure counted as divergence.

**Fix:** If the trail proves its position, it is put under `kept/` and restored. A first attempt skipped the check, and
so dropped edited files. Records with no position at all are still refused, as the guarantees require: `join --set-aside`
is the way out.

**Cost:** None known.

**Test:** `tests/checkout/test_folder_faults.py`, `test_a_damaged_copy_that_history_has_passed_is_kept_and_catches_up`.
