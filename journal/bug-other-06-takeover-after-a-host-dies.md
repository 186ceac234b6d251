# other-06: takeover after a host dies

State: open

Found by: the `jobs` tester, a model.

Showed: After a host with dozens of runners dies, a takeover can take over a minute.

Cause: `leases/election.py` waits in turn for the dead runners that rank ahead as watchers.

No fix has been made. Meanwhile: Use `work -j` in place of many runners.

Test: `test_the_last_runner_notices_in_time_that_a_host_of_runners_is_dead`, in `tests/known_issues/`, expected to fail.
