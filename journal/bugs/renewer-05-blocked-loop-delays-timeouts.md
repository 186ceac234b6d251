# renewer-05: a blocked loop delays the timeouts of an async runner

State: fixed

Found by: a tester, a model. The fix for [renewer-04](renewer-04-neighbours-gil-counts-to-a-timeout.md) brought it.

Showed: At a TTL of 4 s, with the loop blocked for 12 s at a time, a job with a timeout of 24 s ran for 73 s. Under 0.2.3 it ran for 25.

Cause: Each step of the wait counts at most a TTL, though only the loop was held up and the job ran on.

Fix: A job's timeout goes by a clock that stands a TTL after the last sign that its code could run. For a thread, the sign is that
another thread has heard of a renewal, which takes the GIL but not the loop. For an async function it is a turn of the loop. A command's
clock stands only while it is frozen.

Cost: As under 0.2.3, a thread or command that itself waits for the blocked loop is charged for that time.

Test: `test_time_with_a_blocked_loop_counts_only_to_the_timeouts_of_jobs_that_ran_on` in `tests/cli/test_cli_neighbours_timeouts.py`.
