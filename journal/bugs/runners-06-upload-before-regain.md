# runners-06: a job that ends in an outage starts twice if its output is slow to upload afterwards

State: fixed

Found by: the tester `runners`, a model.

Showed: 31 s after an outage of 40 s, another runner took the job, while the first was still uploading 16 MB.

Cause: Since the fix of loss-47 the upload outlasts an outage, and the runner took a new lease only after it.

Fix: The runner takes a new lease whenever it loses one during the upload, and then plans the completion afresh.

Cost: One more commit for a failed job that shares its output and lost its lease.

Test: `test_a_job_that_ends_in_an_outage_is_kept_while_its_output_is_held_up` in `tests/jobs/test_job_failures.py`.
