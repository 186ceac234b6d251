# marks-01: `move`, run again in a diverged checkout, deletes jobs' output

State: fixed

Found by: a tester of the fixes to `move` and `recover`, a model.

Showed: After a move to another server, the same command in a checkout that a rollback had left diverged exited 0, and
deleted the output of a job at the live place. No release had this.

Cause: The fix of oncall-02 judged the output by the local ledger. Once the old place is closed, nothing compares that
with the log.

Fix: It deletes only if the checkout has just synced at the new place, or has the chain of a round that the move has
read from `head`. Otherwise it keeps the output, and warns if it would have deleted any.

Cost: A checkout that is only behind, and finishes a move to another server, deletes no output either.

Test: `test_a_move_that_is_run_again_in_a_diverged_checkout_deletes_no_output`, in
`tests/copies/test_erasure_during_a_move.py`.
