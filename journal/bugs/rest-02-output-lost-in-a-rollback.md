# rest-02: `recover` in place does not report jobs' output that a rollback lost

State: fixed

Found by: a review by a model.

Showed: After a rollback, the report named no loss, though the ledger named output that the bucket no longer had.

Cause: Only `recover --to` compared the two.

Fix: A recovery in place counts it too. If the listing fails, the report says so, and the recovery goes on.

Cost: It lists `output/`, if any job has shared its output.

Test: `test_a_recovery_in_place_counts_the_output_that_a_rollback_lost`.
