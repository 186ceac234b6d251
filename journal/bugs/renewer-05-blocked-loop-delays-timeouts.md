# renewer-05: a blocked loop delays the timeouts of an async runner

State: open

Found by: a tester, a model. The fix for [renewer-04](renewer-04-neighbours-gil-counts-to-a-timeout.md) brought it.

Showed: At a TTL of 4 s, with the loop blocked for 12 s at a time, a job with a timeout of 24 s ran for 73 s. Under 0.2.3 it ran for 25.

Cause: Each step of the wait counts at most a TTL, though only the loop was held up and the job ran on. The fix was kept, since
a late timeout does less harm than one for an innocent job.

Not tried: Leaving out only the time for which the GIL was kept, which the runner's pulse shows.

Test: `test_a_job_is_timed_out_on_time_though_its_runners_loop_is_blocked_again_and_again`, in `tests/known_issues/test_open_timeouts.py`.
