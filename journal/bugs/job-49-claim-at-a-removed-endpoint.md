# job-49: a runner at a removed endpoint claims a job that it cannot finish

State: fixed

Found by: a tester, a model.

Showed: In a busy store, a runner claimed a job 5 s after `endpoints --remove` of its name, and could not save its end.
The job ran twice.

Cause: A process compares its endpoint with `head` before each round that it makes. One that only posts makes none.

Fix: A claim expects the version of the record that lists the endpoints, and the runner examines `head` whenever that
record has changed. A removal is refused while a job runs, so one of the two always fails.

Cost: One more precondition in each claim, and one read of `head` for each runner and change of the endpoints.

Test: `test_a_runner_that_only_posts_claims_no_job_at_a_removed_name`, in `tests/copies/test_endpoints.py`.
