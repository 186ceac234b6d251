# relief-01: after an outage, an async job with a timeout and a retry stays running for good

State: fixed

Found by: a tester, a model.

Showed: At a TTL of 3 s, an async job with `timeout=25, retries=1` made blocking writes beside another callable. After an outage
of 4 s it was still `running` 120 s later. With 0.2.2 another runner finished it after 34 s.

Cause: Its write waits for a lease that only its loop can regain ([wraps-05](wraps-05-outage-spares-the-blocker.md)). A fix
to that bug, which was in no release, kept such a blocker without end, but the stand-in times out no job that has a retry left.

Fix: That is undone: of several callables, none is blamed or kept beyond ten TTLs. Undoing only the keeping would not do. With
`timeout=15` and no retry, the same sound job was failed by its timeout within those TTLs, where 0.2.2 finished it.

Cost: wraps-05 is as in 0.2.2.

Later: The [write goes on](../writes-after-a-lapse.md), so neither job is let go, and both finish where they are.

Test: `test_an_async_jobs_blocking_writes_go_on_after_an_outage`, in `tests/cli/test_cli_blocked_through_outages.py`.
