# oncall-02: the output of a job that is deleted during a move stays at the new place

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: `job delete` ran after a move had copied the job's output. The new place kept it, even through an erasure there.

Cause: A move pruned only the output that its target had held before it began.

Fix: Once the new place is open, the move deletes the output there of every job that its checkout's ledger has dropped.

Cost: A listing of the shared output, after the pause.

Limit: If the mover is killed just then, or a checkout that is behind finishes a move to another server, the output
stays until a runner prunes the ledger or the job is deleted again.

Later: marks-01 was a mistake in this fix.

Test: `test_the_new_place_drops_the_output_of_a_job_that_was_deleted_after_it_was_copied`, in
`tests/copies/test_erasure_during_a_move.py`.
