# gale-03: after a rollback, a recovery in place keeps an erased job's output

State: fixed

Found by: a tester, a model.

Showed: `recover` said that the older objects were deleted, and the output stayed.

Cause: Only a recovery at another place looked at `output/`.

Fix: So does one in place that deletes erased history.

Cost: A listing of `output/` in such a recovery.

Test: `test_a_recovery_in_place_deletes_erased_output_that_a_rollback_brought_back`, in `tests/copies/test_job_output.py`.
