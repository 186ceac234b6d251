# holm-04: a recovery in place cannot land while deletes are denied

State: fixed

Found by: a tester, a model.

Showed: After a rollback past an erasure, `recover` exited 7, and the store stayed down.

Cause: The fix of gale-03 deletes output before the swap, and a failure of that was fatal.

Fix: The recovery says to erase again, and goes on.

Cost: None.

Test: `test_a_recovery_in_place_lands_though_it_may_not_delete_erased_output`, in `tests/copies/test_job_output.py`.
