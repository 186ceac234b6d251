# job-16: a branch runs a job whose queue is paused

State: fixed

Found by: the `earlier` tester, a model.

Showed: `job show` said that the queue was paused, and a runner whose file named no queue ran the job.

Cause: Each runner took a job's queue from its own file.

Fix: The store holds each name's queue, and a claim expects that record's version. See
[steering](../steering.md#what-a-runner-may-change).

Cost: Changing a queue takes `apply`.

Test: `test_a_branch_that_names_no_queue_does_not_run_a_paused_queues_job` in `tests/jobs/test_job_steering.py`.
