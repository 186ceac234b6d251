# One heartbeat for a holder's leases

## The problem

A holder spent about 1 ms of CPU and one PUT on each lease, three times in a TTL. So whatever starved it cost it leases sooner the more
it held. The test of 64 computing jobs on one core failed in CI twice, after [admission](admission.md) and [priority](priority.md) had each
seemed to mend it. Both tried to get the holder more CPU. Chubby, ZooKeeper and etcd need less: a client renews one thing, and its locks hang on that.

Giving the test and each busy *rival* on its core a session of its own reproduced CI's failure. With 8 rivals, 56 of the 64 jobs were suspended in one run.

## The rules

| Rule | Why |
|---|---|
| A grant names a heartbeat, and all of that heartbeat's leases have one deadline. A watcher of any one revokes them all. | It is the old argument, with the heartbeat in place of the lease. |
| So a new lease counts from the heartbeat's last renewal, and not from its own sending. | A watcher of an older grant is already counting. |
| It shares only a heartbeat whose renewals are on time, and otherwise begins another. | It must outlast as long an outage as any lease. |
| Jobs, jobs' locks and other leases have separate heartbeats, as do TTLs. | Their watchers differ in how long they hold back after an outage. |
| A lease that ends while its grant is open is *excluded*: the heartbeat names it until the log shows the grant gone. | Or the others would keep it held for nobody. |
| A break swaps an exclusion in. The holder's next renewal is refused, and it ends that lease before it tries again. | A holder whose loop is blocked reads no commit. |
| An excluded grant is free once a read that was sent a TTL after the first sight shows the same exclusion. | No later renewal moved its deadline. A move can erase a break's, so each has a nonce. |
| A break's version *stands for* the one that it replaced. | Or it would restart the count for a dead holder's other leases. |
| The key has the last round at which a grant may share it, 16,384 after its first grant's. | Until then, a heartbeat with no open grant may have one on the way, and only its holder may delete it, unless it is revoked. |
| A grant that crosses a move is used only if an older one of its heartbeat stayed open throughout. | A move hands over only the heartbeats of open grants. |

The simulation catches four planted bugs: a shared lease that counts from its own sending, an exclusion that frees its grant at once, one that frees the
others, and renewals that go on moving a broken lease's deadline. The other rules have tests on the virtual bucket, in `tests/leases/test_shared_heartbeats.py`.

| Rejected, on paper | Why |
|---|---|
| A heartbeat that lists the tokens that it keeps, each with its own deadline. This was the first design. | Every sweep would read every heartbeat, a new grant would need a renewal at once, and a watcher's swap would race with live renewals. Exclusions are rare, and a listing shows them by the object's size. |
| Sessions as in etcd, where only the log ends a single lease | A release that failed would have to be retried for ever, and a break would cost a blocked holder all of its leases. |

## From a renewal to the keepers

Each command had a thread, which at every renewal replaced its deadline file and sent its keeper a message, and each second rewrote its clock.
Now one thread writes one *table* for all of a runner's commands, at most twice a second once there are dozens. Keepers and commands look themselves up there.
A row only extends what its reader was last told directly, by the order's number or the grant's generation, so a stale table undoes no freeze.

The runner still spends some tens of microseconds on each job for each table, by estimate. If it falls behind, commands are frozen until it has caught up, and no
lease is lost. A frozen command's keeper still looks 20 times a second. That takes no more of a core than the command did, and nothing waits for it.

## What it gains

The test of 64 jobs, on a shared machine. It failed if a lease lapsed, which takes 2.75 s without a renewal, or if it took over 120 s. Each figure is one run.
*Cold* runs compile their bytecode on the crowded core, which took about half of their time. The gap between renewals was seen by polling the store.

| Rivals | 0f6ba7e, with lowered priority | A shared heartbeat too | Also the table, and no lowered priority (chosen) | Its longest gap |
|---|---|---|---|---|
| In sessions, cold: 8 | 56 jobs suspended | 73 s | | |
| 24 | Overran | 106 s | 100 s | |
| 32 | Overran | | 113 s | |
| In sessions: none | 37 s | | 31 s, 33 s | 1.1 s |
| 8 | 46 s | | 42 s | 1.1 s |
| 32 | 103 s | | 71 s, 74 s | 1.2 s |
| 48 | | | 114 s | 1.4 s |
| 64 | | | Overran, with no lapse | |
| In a CPU control group: 32 | 6 jobs suspended | | 57 s, 58 s | 1.1 s |
| 64 | | | 105 s | 1.3 s |

What then limited the test was the CPU that starting the runner and its jobs takes. Sharing a session with other tests, cold, and with six rivals to each of four
cores, it overran twice and then took 159 s, with no lapse. So it now waits for as long as the runner goes on committing.

Requests under `leases/` by one holder whose slots are always full, over two hours on the virtual bucket. Jobs' lengths are lognormal, with a median of
3 minutes, and a heartbeat takes new grants for 55 minutes, as at five rounds a second. The bill is modelled from those, for 500,000 jobs a day of 370 s on average.

| Slots | PUTs and DELETEs before | Now | A month before | Now |
|---|---|---|---|---|
| 1 | 764, 15 | 765, 15 | $2,940 | $2,950 |
| 4 | 3,076, 90 | 962, 4 | $2,960 | $930 |
| 20 | 15,372, 403 | 1,079, 2 | $2,960 | $210 |

So the bill follows the number of runners that are busy. Jobs that are spread one to a runner cost what they did.

## What it costs

- A lease whose release failed, beside others that go on, is free up to a third of the TTL later than before.
- A damaged or deleted heartbeat ends all of its leases.
- A stray heartbeat is deleted after 18,432 rounds, and not 2,048. A grant's record is 24 to 57 bytes longer, before compression.
- Enough other programs can still starve any holder.
