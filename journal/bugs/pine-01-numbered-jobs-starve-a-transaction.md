# pine-01: transactions that numbered their jobs from a counter did not take turns

State: fixed

Found by: the tester `pine`, a model. It came with the first fix of larch-02.

Showed: One of 0.5 s ran 50 times beside two quick ones, and failed with "Use a new id".

Cause: After any conflict it planned its jobs again, as `commit` does. The winner had taken that id, and that error hid the
conflict over the counter, so it never queued.

Fix: The fix of loch-05 was undone, along with two mends that planned only the jobs again.

Test: `test_transactions_that_number_their_jobs_from_a_counter_take_turns`, in `tests/jobs/test_job_resubmission.py`.
