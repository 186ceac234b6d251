# Replicated sites

Two MinIO sites that replicated to each other passed `doctor`, and then lost 1 of 41 saved writes. Each site judges
`If-Match` by its own copy of `head`, the copies have the same ETag, and the later write wins when they meet. The probe
talks to one site, where every condition holds.

What one site shows, on MinIO of January 2025:

| Request | Sign of replication |
|---|---|
| GET, whole or ranged | `x-amz-replication-status`: `PENDING` or `COMPLETED` where it was written, `REPLICA` elsewhere |
| PUT, or a GET that gives 304 | None |
| The bucket's replication rules | They name site replication, but need a permission that checkouts lack, and a rule does not say whether another points back |

| Option | Verdict |
|---|---|
| Check only in `init` and `doctor` | Replication is often turned on later. |
| Refuse only a `REPLICA` of `head`, so that the store has one home | My first choice, since it spares backups. But behind a load balancer a writer reads at home and its PUT goes to the twin, which accepts it and shows no sign. |
| **Refuse any mark on `head`, unless it is a source on Amazon S3 or someone vouches for it** | It costs no request. The price is one variable for those who back up another server one way. |

Only `head` and the probes are judged. An immutable object keeps its mark for ever, and must stay readable after a
failover.

A 304 and a PUT carry no mark, so a process that already holds the newest `head` learns of replication only when someone
else changes it. Two such processes at different sites could race once, just after it is turned on. No client can rule
that out, since it can be turned on between any read and the write that follows.
