# Many machines

## The problem

On one machine, 2,000 processes share 32 cores, a loopback link, one clock and a disk that never loses power. So a slow
figure may be the machine's fault, and nothing tests our syncs. We ran the fleet on 20 virtual machines of 4 cores,
100 checkouts each, with the store on one of its own and 40 million records.
`git show 1325c1f:docs/performance.md` prints the figures. They were taken at these commits: `everyday`,
`burst`, `sustained`, `herd` and `midnight` at 67d6e99; the other job workloads at 988a0d2, and `idle-start` at
9e4daeb; the faults at 6b21b53 and 6ca8bf4. The one-machine figures are from ea80775, ec840c5 and 07af250.

## What limited each workload

| Workload | Limit | What we changed |
|---|---|---|
| `everyday` | The poll interval, which the bill sets. Then needless combiners: p99 1.48 s and $2,483. | One shard for a small crowd, and finer frame times: 1.29 s and $2,331, and 1.40 s on the large store. |
| `burst` | The bucket's reads, in the first half second. | Eight steps from 6.6 s, in [combining.md](combining.md). |
| `herd` | Opening a checkout: two or three requests each. | Nothing. |
| `jobs` | The cores. | See below. |

The network was not the limit, which surprised us: the store's machine sent 500 MB/s for a minute through a user-space
tunnel, and its loops ran 6 ms late at p99.

Separate machines also showed what a busy one had hidden. With CPU to spare the first burst still took 6.6 s, so we
stopped blaming the cores and traced the swaps.

## Jobs got slower as the day went on

The same 15,000 jobs took 35 s on checkouts that had just joined, 88 s after another million changes, and 128 s straight
after `sustained`. In the last run 45 leases lapsed with no fault injected, and those jobs ran again under new leases,
which the benchmark rightly calls a failure.

In the second run nearly all jobs were done after 27 s, and 33 trickled in. One had its claim committed at 38 s and
started at 78 s. Reading the code, we found that a checkout which slips a few seconds behind replays from segments,
and tidied in between, with nothing else applied until it had finished. A short replay no longer tidies.

We expected that to restore 35 s, and the third run was the worst. Checkouts that ran no jobs spent 3.6 s of CPU each,
against 0.7 s in the first, and the machines were saturated. We take that to be the tidying put off during `sustained`,
though we did not profile it. Putting work off in a burst is right for one checkout on a machine, but a hundred on four
cores must pay it at some time. With new checkouts of that same store,
the jobs took 59 s, and each started once.

What would remove it: checkouts on one machine could share their runs as they share parts, since they sort the same
changes. We have not built that.

## Faults

`chaos load` ran for six minutes while we cut links in both directions and each alone, cut the power of two machines,
froze two past the TTL, stepped two clocks by an hour, and cut the store's power. A power cut dropped every write that
had not been synced. The checker passed on the merged history: 88,468 commits, 2,082 locks, and 1,503 starts of 1,496
jobs. All 2,000 checkouts ended at the store's digest with every file checksummed, 148 were also verified record by
record, and none needed repair.

Machines that were not struck did not notice: their p99 stayed under 1.4 s through everything but the store's outage.
After a link returns, its checkouts take up to 8 s more to show new commits, since they had slowed their polling.

No replacement machine could be had during that run, so a second run covered that fault. A machine was swapped for an empty
one, whose 100 checkouts joined again under load; another machine and the store then lost power. It passed, on 179,723
operations. An earlier benchmark had left the store's latency off until its restart, so that run's times are not S3's.

We call 200 commits a second "peak load" here. It is four times the everyday peak, but an eighth of `sustained`: the
checker needs every event, and more would not fit in what we could gather.

## A slip

Rejoining 100 existing checkouts on each machine took over ten minutes, because `join` recounted all 40 million records
of each. It now hashes the files, which already carry their digests.
