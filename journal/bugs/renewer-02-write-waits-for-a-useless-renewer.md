# renewer-02: after an outage, a blocking write waits for ever for a renewer that cannot renew

State: fixed

Found by: a tester, a model.

Showed: An async job's blocking write had not returned 25 s after an outage, in a runner whose renewer had never reached the
bucket. Nor had it 15 s after one in which the renewer was stopped.

Cause: The runner's thread stands in for such a renewer, and wakes a stopped one, but it dropped a lease once that had lapsed.
The write [waits for a renewal](../writes-after-a-lapse.md), which nobody then sent.

Fix: The thread does for a lapsed heartbeat what it does for a live one. The argument for the write does not depend on who
renews.

Rejected: Refusing the write unless the renewer has reached the bucket. An outage that began as the renewer started would fail
the job, and its retry would be a second start.

Test: `test_they_go_on_though_the_renewer_was_stopped_after_the_lapse`, and the cases with a renewer that is cut off, in
`tests/cli/test_cli_blocked_through_outages.py`.
