# runs-01: jobs start beside a thread that outlives a stopped runner

State: fixed

Found by: a developer, a model.

Showed: After `control.stop()`, or an interrupted `db.work`, a job's code ran on while the job started again elsewhere.
If it had been cancelled under a `limit`, a job with `when = "ended"` started beside it.

Cause: A runner that had to end handed the job back with no straggler's mark.

Fix: It first tries for 5 s to take one, unless the job has passed on (jetty-02).

Cost: If the program then exits without closing its database, the job waits for a TTL.

Test: `test_nothing_starts_beside_code_that_outlives_a_runner_which_had_to_end` in `tests/jobs/test_job_overlap.py`.
