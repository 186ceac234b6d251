# shift-03: on a throttled bucket the stand-in is too late, and jobs start again

State: fixed

Found by: a tester, a model.

Showed: One of a runner's 40 jobs made calls that each kept the GIL for 2 s, while 35% of all requests got a 503. Up to nine
jobs started on a second runner.

Cause: The fix to wraps-01 left the stand-in 2 s of a TTL of 30 s. It tried once a second, and each try needed a read and a write
to succeed. With its 15 s, 0.2.2 lost none, but one or two at 50%.

Fix: It starts a quarter of the TTL before the end. It retries at the pace of a renewal, and after a throttled write it does not
read again. No job started again in two runs at each of those shares, and the case of wraps-01 had no lapse.

Cost: It beats a renewal that would have landed in that quarter. An outage that covers the whole quarter can still cost a starved
runner its jobs, where in 0.2.2 it had to cover half the TTL.

Later: The [renewer](../renewer.md) has replaced the stand-in.

Test: `test_an_outage_of_a_third_of_the_ttl_costs_no_job_that_keeps_the_gil`, in `tests/cli/test_cli_renewer.py`.
