# job-45: throw-away runners leave while a slot is due

State: fixed

Found by: a tester, a model.

Showed: With the bucket's clock 6 s off, or with one dead idle runner, no slot was submitted in 70 s.

Cause: Each runner left while it was still waiting for the clock to settle, or for its turn.

Fix: A runner that ends by itself waits for every chore that was needed by then, for up to a minute. With no place in
line, its turn comes last.

Cost: While the clocks disagree, a runner that finds a slot due lives for 30 s.

Test: `test_a_runner_does_not_leave_while_a_slot_is_due`, in `tests/jobs/test_job_throw_away_runners.py`.
