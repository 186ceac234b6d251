# renewer-04: a callable is timed out for a neighbour that kept the GIL

State: fixed

Found by: a tester, a model, when the test of [standin-04](standin-04-neighbour-failed-as-timeout.md) failed once on a busy machine.

Showed: One callable kept the GIL for 22 s, at a TTL of 4 s. Another, with a timeout of 12 s and a second of work left, was
timed out as soon as that ended. Under 0.2.3 it was done.

Cause: Only time under a lease counts to a timeout. The lease used to lapse while the GIL was kept, and the
[renewer](../renewer.md) now keeps it. Standin-04's test passed only if its job returned before the loop looked.

Fix: At most a TTL is counted for each time that the GIL is kept, as much as a lapsing lease used to allow.

Test: `test_a_job_with_a_second_of_work_left_is_not_timed_out_for_a_neighbour_that_kept_the_gil` in `tests/cli/test_cli_neighbours_timeouts.py`.
