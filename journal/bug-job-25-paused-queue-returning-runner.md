# job-25: paused queue returning runner

State: open

Found by: the `record` tester, a model.

Showed: A runner that was cut off as it claimed a job starts it on its return, though the queue has been paused.

Cause: `jobs/custody.py` regains the job's lease without asking whether its queue is paused.

No fix has been made. Meanwhile: After `queue pause`, also cancel jobs that must not start.

Test: `test_a_runner_that_was_cut_off_at_its_claim_starts_no_job_of_a_paused_queue`, in `tests/known_issues/`, expected
to fail.
