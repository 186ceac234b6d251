# other-06: takeover after a host dies

State: fixed

Found by: the `jobs` tester, a model.

Showed: After a host with dozens of runners dies, a takeover can take over a minute.

Cause: The three watchers, and those next in line, were all on the host that died. The survivor was far down the line,
so it seldom checked on them.

Fix: Seats say where their watchers run. If all three are on one machine, or in one process, the best runner from
elsewhere gets a fourth.

Cost: One more listing every 2 s in such a fleet. A 0.2.0 runner drops the fourth seat when it writes. If the watchers
are on several machines that die at once, the rest still step in by their places in line.

Test: `test_the_last_runner_notices_in_time_that_a_host_of_runners_is_dead` in `tests/jobs/test_job_runners.py`.
