# job-25: a runner that was cut off at its claim starts a job of a paused queue

State: fixed

Found by: the tester `record`, a model.

Showed: The claim landed unheard, the queue was paused, and the lease ended. On its return the runner started the job
for the first time.

Cause: Taking an attempt back does not look at the queue, since a job that is running may go on.

Fix: If it had to take back a job that it has not started, it looks, and hands the job back with no attempt used.

Cost: None known.

Test: `test_a_runner_that_was_cut_off_at_its_claim_starts_no_job_of_a_paused_queue` in `tests/jobs/test_job_starts.py`.
