# tally-02: a swap whose reply is lost gets no spare on Amazon S3

State: fixed

Found by: the tester who recorded load, a model.

Showed: `put` found its verdict in the log and exited 0. With `head` and that checkout lost, `recover` lacked it.

Cause: Only the reply to a swap started the upload.

Fix: The `head` of an unanswered swap is remembered, and spared once the log shows its chain.

Cost: None known.

Test: `test_on_s3_a_passing_fault_leaves_no_round_without_a_spare` (removed in 1a16e835), in `tests/replica/test_spares.py`.
