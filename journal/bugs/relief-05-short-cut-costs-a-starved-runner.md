# relief-05: a short outage of its own can cost a starved runner its jobs

State: fixed

Found by: a tester, a model.

Showed: At the default TTL, one of a runner's 20 jobs made calls that each kept the GIL for 1.2 s. That runner alone got 503s for
14 s. In three runs of five, 13 to 20 jobs started on a second runner. With 0.2.2 none did.

Cause: The stand-in left a heartbeat alone for three quarters of the TTL, in case a slow renewal was on its way
([wraps-01](wraps-01-stand-in-beats-own-renewals.md)). An outage that covered the last quarter was then enough.

Fix: The [renewer](../renewer.md) is the heartbeat's one writer, and keeps the usual pace whatever the runner does.

Test: `test_an_outage_of_a_third_of_the_ttl_costs_no_job_that_keeps_the_gil`, in `tests/cli/test_cli_renewer.py`.
