# One heartbeat for many leases: a design that is not built

## The problem

A holder spends about 1 ms of CPU and one PUT on each lease, three times in a TTL. So whatever starves it costs it leases sooner the more
it holds: [its own jobs](priority.md), other programs, or [its own threads](bugs/renewer-08-busy-threads-on-a-crowded-machine.md).
Chubby, ZooKeeper and etcd renew one thing for each client, and attach its locks to that. Nothing below has been run or measured.

## The design

A process keeps one heartbeat for each store and TTL. Each grant names it. Its body has a counter, the tokens that are being renewed, and
those that others have ended.

| Today, for one grant | With a shared heartbeat |
|---|---|
| The deadline counts from the sending of the last confirmed renewal. | From that of the last one that listed the token. A token that is left out never returns. |
| A watcher swaps an ETag that has stood for a TTL for `revoked`. | The swap moves to the ended only those tokens whose grants it has watched for a TTL. It must spare the rest, since a new grant counts from its own sending. The holder's next write fails, and it reads which have ended. |
| A holder drops a lease by ceasing to write. | It leaves the token out. The ETag goes on changing, so watchers must GET the body where a listing was enough. They count from their first sight of it missing, and their swap must get in between two renewals. |
| A break swaps in `broken`, and the lease is free a TTL later. | It marks that token, and every later writer keeps the mark until the grant is closed. That write must not restart the count for a dead holder's other leases. |
| After a lapse, the heartbeat goes on beside its successor's. | Both tokens are listed, at no cost. |
| The key has the grant's last round, after which a heartbeat with no open grant may be deleted. | The key has the last round at which a grant may name it, so a holder begins a new one from time to time. |
| The runner's thread and its renewer may both write, with different counters. | Each must carry over the other's tokens. Or else leases that only the thread renews get a heartbeat of their own. |
| A move marks each heartbeat at both places, and `upgrade` judges each of format 2. | The same with fewer keys, but both forms must be read. |

## Why it is not built

It changes the object on which promise 2 rests, and each row needs its own planted bugs. It also saves least where processes hold one lease each,
and there adds GETs to every sweep. [Lowering commands' priority](priority.md) changes nothing that is stored. This is the next step if
holders of many leases must outlast crowded machines or busy threads.
