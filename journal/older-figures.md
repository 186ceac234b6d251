# Figures of releases up to 0.3.0

None has been repeated since writes wait for spares. [Performance](../docs/performance.md) has this release's.

The figures come from `bucketlog-lab bench WORKLOAD`, against the test store's `s3` profile, with the answers checked.
None is from AWS. [Benchmarks](../src/bucketlog_lab/bench/README.md) defines the fleet, the workloads and the modelled floors.
Stores have 100,000 records unless stated. A cell gives the median of three runs with their range, or else each run.
**Bold** misses its target. The previous release, c3467f6, ran in turn with the new code, through `--product`.
Unless they name another release or need format 3, figures were measured on builds of 0.2.0 that led up to b1c2b94, ahead of its bug
fixes, which [slow some commits](cost-of-the-fixes.md) on servers other than Amazon S3.
Each round now makes one more PUT, which adds 4% to the bill. These figures are from stores that did not [wait](../docs/architecture.md#spares) for it.
With that wait, which is the default, `lone` takes 131 ms and not 65.

| Setting | Hardware |
|---|---|
| Twenty machines | The checkouts run on twenty virtual machines of 8 cores, and the store on another, with 40 million records. The network makes the sites' links, through tunnels. c3467f6 ran on a like cluster, and not in turn. |
| Ten machines | The same on ten, with the links imitated by the store, which c3467f6 had filled before an `upgrade`. |
| One host | A virtual machine of 32 AMD EPYC cores and 128 GB runs the store and every checkout, and no other work. |
| A shared host | The same kind of machine, with other work on it. |

## Release 0.3.0 on one host

These builds of 0.3.0 ran in turn with 0.2.3, with 2,000 checkouts, whose peaks fill the host's cores.
[The journal](format-3-on-one-host.md) has earlier builds' runs.

| Workload and figure | Target | Result | 0.2.3 |
|---|---|---|---|
| `everyday --seconds 60 --seed 5201` to `5203`: visible p99, s; its floor is 0.57 | 0.60 | **0.605** (0.585 to 0.833) | 0.759 (0.737 to 0.846) |
| Its saved p99, s | | 0.54 (0.50 to 0.75) | 0.75 (0.71 to 0.85) |
| The CPU of all its checkouts, s | | 505 (478 to 710) | 754 (718 to 822) |
| An office laptop's CPU for each of its commits, at 7a91371, ms | | 1.3 (1.3 to 1.5) | 2.2 (2.0 to 2.3) |

Crowds ran at 675d814, while other tenants took some of the host's CPU. An earlier build did
[better on a quiet host](fewer-advances.md#at-full-size), but not in turn with this one or with 0.2.3.

| Workload and figure | Target | Result | 0.2.3 |
|---|---|---|---|
| `sustained --all-near --seconds 15`: commits a second | Twice 0.2.3's | 2,254 (**1,828** to 2,421) | 1,097 (938 to 1,119) |
| `burst --all-near`: all saved, s; its floor is 2.4 | Half of 0.2.3's | **4.9** (4.8 to 6.1) | 7.2 (5.9 to 8.5) |
| Its visible p99, s | 1.0 | **2.3** (2.1 to 3.3) | 3.1 (2.5 to 4.9) |

## The large fleet

This is a **scale model** of 10,000 checkouts at 50 commits a second, with batches, jobs, dashboards and expiry:
`large-fleet --share 0.005 --large-records --records 500000 --lead-in-s 60 --seconds 120 --keep-s 50 --seed 1`. Each column is one run on
four cores of a shared host, less its peak. Bills and floors are modelled, and the mirror's latency is assumed.

| Figure | One bucket, with `--poll-budget 3750` | With `--mirror` |
|---|---|---|
| Visible p99, s: its target; its floor | 2; 1.57 | 0.6; 0.52 |
| On throw-away runners | 1.56 | **1.18** |
| In the office; at the far site | **7.6; 37** | **6.8; 40** |
| A month's bill, whose target is 1.2 times its floor | **$34,900** | **$32,700** |
| That floor | $16,200 | $13,800 |

The laptops' links bind, since a checkout on demand downloads both the log and its share of each new snapshot. At the default budget, one
bucket's floor is 2.85 s. [The journal](large-fleet.md) has the peaks, and the bill by its parts.

## Everyday

`everyday --real-links` ran once on twenty machines, with 1,040 commits. Its bill lacks the hourly upkeep, whose
measurement failed.

| Figure | Floor | Target | Result | c3467f6 |
|---|---|---|---|---|
| Call to visible, p99, s | 0.56 | 0.58 | **0.587** | 0.95 |
| At the cloud; the office | | | 0.51; 0.63 | 0.85; 0.93 |
| At the far site | | 0.68 | 0.67 | 1.25 |
| Wait for saved, p50 / p99, s | | 0.2 / 0.55 | 0.199 / 0.50 | 0.27 / 0.80 |
| A month's bill | | $2,750 | **$2,752** | $2,906 |
| A laptop's download with headers, kB/s | | 2 | **2.3** | 4.2 |
| The slowest write beside five kills of the combiner, in 90 s | | 1.2 s | 0.88 s | |

The time between laptops' polls sets the p99, at about 15 ms for each $100. Each variation below ran once on an earlier build, whose
default budget was 2,000 polls a second and whose census was slower. The first was on twenty machines, and the rest on ten, unless stated.

| Variation | Visible p99, s | Floor at that bill | Bill | Target |
|---|---|---|---|---|
| `--profile harsh` | 0.66 | 0.58 | $2,907 | 0.7 times c3467f6's 1.13 s |
| After `bucketlog budget 1380` | 0.72 | 0.65 | **$2,273** | 0.73 s for $2,000 |
| `--no-sharing --seconds 180` | **1.32** | 1.16 | $2,762 | 1.2 s |
| `--all-near`, with the fleet undercounted | **0.61** | 0.55 | $2,047 | 0.48 s |
| `--awake 300 --seconds 180`, while most are still counted as awake | 0.62 | 0.51 | **$963** | $600 |
| `--checkouts 10000 --records 100000 --seconds 120`, on twenty machines at 51110c6 | **2.15** | 1.48 | **$4,514** | 2.0 s for $4,500 |

## Bursts

These ran on twenty machines. A single figure is one run. The near bursts and the overload logged each round.

| Workload and figure | Floor | Target | Result | c3467f6 |
|---|---|---|---|---|
| `burst --all-near`: all saved, s | 2.4 | 2.6 | **3.2** (3.0 to 3.2) | 5.2 (4.1 to 5.3) |
| Its visible p99, s | 0.5 | 0.8 | **0.81** (0.79 to 0.86) | 2.1 (1.3 to 2.5) |
| Its requests that were throttled | | 0.5% | None | 4 to 12% |
| Its saved p99 with `--fault kill-combiner`; `starve-combiner`, s | | 1.3 | **1.8; 2.2** | |
| `burst --real-links`: all saved, s | 4.2 | 4.5 | **4.7** (4.2 to 5.3) | 8.2 (7.6 to 8.9) |
| Its visible p99, s | 0.86 | 1.3 | 1.13 (1.12 to **2.1**) | |
| Its requests that were throttled | | 0.5% | None, none and **1.8%** | |
| `sustained --all-near --seconds 120`: commits a second; the worst 5 s | 5,850 | 4,500; 3,600 | **3,061; 2,618** | 1,586; 1,061 |
| The same with `--no-sharing --seconds 20`; throttled | 3,440 | 3,000 | **2,102; 26%** | |
| The same with `--rate 10000 --seconds 15`, an overload; throttled | | 90% of 3,061 | 3,860; **12%** | |
| `sustained --real-links --rate 1800 --seconds 20`: visible p99; at the far site, s | | 1 | 0.92; **1.13** | |
| `sustained --real-links --seconds 30`: far writes unknown; their p99 | | None; 2 s | None; **3.7 s** | |
| Its far laptops' bytes, over the office's | 1 | 1.1 | **1.12** | |
| Its visible p99 at the far site, whose link it overfills, s | | | 25 | |

Each writer waits for one commit before its next, and that takes 0.4 s. So the rate is held by that chain of requests, and by
the bucket's 3,500 writes a second. Under overload, 121 of 150,000 writes waited in line until their timeout, and were not written.
One write in the two-minute run took 27 s.

With `--checkouts 10000 --writers 1400 --commits 5000` and 100,000 records, the cloud's part of the burst was saved in
**6.5 s** against a target of 3.5, and all of it in 20 s against a floor of 11. Saved p99 was **3.2 s** (2), and visible p99
**15 s** (11), or 2.5 s in the cloud (2.5). **8%** of requests were throttled.

On one host, whose cores it fills, `burst --all-near` was all saved in **5.04 s** (3.70 to 5.13) at 4757287, against
c3467f6's 5.87 s (5.84 to 6.10) and a target of half that. The warm-ups took 8.0 and 7.5 s.

## Writers

These ran on one host, several at a time, each with its own store. The rates of `tasks` and
`transfers` ran alone.

| Workload and figure | Floor | Target | Result | c3467f6 |
|---|---|---|---|---|
| `lone --gap-s 1 --seconds 60`: p50, ms | 60 | 85 | 64 (61 to 65) | 98 (95 to 109) |
| The same with `--gap-s 1.5` | 60 | 85 | 68 (60 to 80) | 73 (72 to 75) |
| `lone --seconds 15`, with no gap | 60 | 85 | 65 (65 to 70) | 65 (63 to 67) |
| `tasks --seconds 15`: commits a second | 976 | 800 | **691** (640 to 717) | 666 (657 to 683) |
| Over SlateDB's rate, when ours was 593 | | | 1.22 (1.18 to 1.25) | 1.29 (1.28 to 1.32) |
| `transfers --by guard --seconds 12`: a second | | 700 | **648** (645 to 652) | 535 (522 to 537) |
| `guests --kind far --seconds 36`: the guests' p99, s | | 2 | 0.59 (0.59 to 0.77) | 0.83 (0.77 to 0.98) |
| The near writers' p50, over theirs alone | | 1.2 | 1.03 (1.00 to 1.04) | 1.11 (1.04 to 1.17) |
| The same with `--kind exiting --guests 24 --seconds 24` | | 1.2 | 1.06 (1.01 to 1.11) | 1.53 (1.46 to 1.74) |
| Their p50 alone there, ms | | | 137 (127 to 141) | 120 (112 to 123) |

## Readers, beside SlateDB

`reader-lag --commits 40 --intervals SECONDS` ran beside those. Cells give the p99 from call to visible, and a reader's
requests a second. The defaults ran nine times.

| Polling | bucketlog | SlateDB | c3467f6 |
|---|---|---|---|
| Each one's default | 0.40 s (0.38 to 0.49), 3.4 | 10.0 s (9.9 to 10.1), 5 | 0.43 s (0.41 to 0.51), 3.5 |
| Every second | 1.05 s (1.03 to 1.05), 1 | 1.25 s (1.24 to 1.31), 15 | 1.12 s (1.11 to 1.12), 1.2 |
| Every 0.1 s | 0.24 s (0.22 to 0.25), 10 | 0.48 s (0.45 to 0.51), 74 | 0.25 s (0.23 to 0.26), 10 |
| Every 0.02 s | 0.15 s (0.14 to 0.16), 48 | 0.47 s (0.45 to 0.53), 74 | 0.18 s (0.16 to 0.23), 31 |

The target is to be 2.5 times as quick with no more requests. Within SlateDB's 15 requests a second bucketlog is 5.3
times as quick, and within its 74 it is 3.1 times.

## Jobs

The targets are for the reference fleet with 40 million records, where c3467f6 took 22.7 s with 1,400 runners of one slot.
Results marked † are runs of that fleet on twenty machines, with `--runners 70 --runner-every 20 --concurrency 20`.
The rest are from one shared host, with 100 checkouts or fewer. The [journal](jobs-at-scale.md#what-a-job-costs-part-by-part) has the floors.

| Workload and figure | Target | Result |
|---|---|---|
| `jobs`: all 15,000 done, each started once; the floor is 6.9 s† | 8 s | **9.8 and 9.0 s** |
| The same as shells† | 12 s | 10.0 s |
| The CPU of all checkouts for each job, with the sorting that follows† | 0.05 s | **0.10 s** |
| That CPU with 150,000 jobs over that with 15,000, on 21 runners | 2 times | 0.9 times |
| `midnight` with 1,500 jobs and `--concurrency 22`: due to start, p99† | 1.2 s | 1.08 s |
| `pipeline`: the step after 1,000 shards, the median and slowest of eight | 0.5 s | 0.45 s, **0.65 s** |
| `idle-start`: a far submit to its start, p99; the floor is 0.53 s† | 0.5 s | **0.59 s** |
| `ledger`: listing ten of a million jobs; a new runner's first job | 0.5 s | **0.58 to 0.81 s; 0.59 s** |
| `idle-runners`: the CPU of 20 on a machine, over one's | 4 times | 2.6 to 2.7 times |

## Commands and shell jobs

`shell --repeats 5` runs commands over TLS, with a role, beside 2 commits a second. It ran on one host, whose
speed varied by half between runs. c3467f6 ran on a like host, once a run, and not in turn. Times are in ms.

| Work | Round trip | Floor | Target | Result | c3467f6 |
|---|---|---|---|---|---|
| A job of five gets and five puts | 0 | 575 | 1,000 | **1,344** (858 to 1,496) | 5,837 |
| | 40 | 975 | 1,500 | **1,718** (1,657 to 1,758) | 7,451 |
| | 200 | 2,575 | 3,500 | 3,413 (3,268 to 3,471) | 13,165 |
| Its CPU, with the runner's | 0 | | A tenth | 429 (421 to 454) | 4,673 |
| `get`, with no open process | 0 | 40 | 140 | **200** (189 to 256) | 455 |
| | 40 | 160 | 250 | **252** (231 to 271) | 619 |
| | 200 | 640 | 700 | 676 (676 to 680) | 1,096 |
| `put`, the same | 0 | 100 | 260 | **403** (359 to 423) | 697 |
| | 40 | 260 | 400 | **479** (458 to 506) | 952 |
| | 200 | 900 | 1,050 | **1,057** (1,052 to 1,105) | 1,661 |
| `lock -- true`, the same | 0 | 160 | 400 | **589** (470 to 642) | 785 |
| | 40 | 360 | 600 | **701** (647 to 705) | 1,264 |
| | 200 | 1,160 | 1,500 | 1,479 (1,444 to 1,506) | 2,276 |
| Submit, until `wait` returns | 0 | 395 | | 682 (549 to 776) | 1,234 |
| | 40 | 555 | | 1,021 (747 to 1,105) | 1,675 |
| | 200 | 1,540 | | 1,732 (1,727 to 1,772) | 2,908 |

The floors allow 15 ms for Python and one swap for a write. With no open process, imports take 130 to 190 ms, two thirds of it for
Python and the libraries. Beside other writers, each write goes by the combiner, which adds about 80 ms.
The job's rows were checked again in three runs on a busy host: 0.94 to 1.30 s near, and 3.48 to 3.51 s at 200 ms. With
`--credential-process` it took 1.06 to 1.41 s, and 3.36 to 3.59 s.

## Cold starts

`cold-start` times a new process from its start to its exit. It joins [on demand](../docs/on-demand.md) on an empty disk, after a day of writes, with no TLS and no other writer.
These ran on four cores of a shared host, on builds of 0.3.0, and are medians of five or nine in seconds. The first column has `--large-records --ended-jobs 3000000
--beside slatedb delta`, and the host's load was about 40. It was about 60 for 40 million records, and 120 for the busy run. Each of ours downloaded under 0.6 MB.

| Work | Round trip | Target | 4 million | The same, busy | 40 million | SlateDB 0.17 | delta-rs 1.8 |
|---|---|---|---|---|---|---|---|
| Join and read a record | 0 | 0.35 | **0.47** | **0.65** | **0.60** | 0.72 | |
| | 200 | 1.7 | 1.68 | **1.97** | **1.93** | 4.34 | |
| Join and save a write | 0 | 0.5 | **0.78** | **0.87** | **0.74** | 1.78 | 0.54 |
| | 200 | 2.5 | 2.26 | 2.46 | 2.46 | 17.2 | 2.66 |
| `join`, then `put` | 0 | 0.8 | 0.65 | **0.91** | **0.87** | | |
| Join and run a waiting job | 0 | 1.0 | **1.09** | **1.34** | **1.17** | | |

Only the first column has ended jobs. The Delta table starts empty, since an append reads no record. [The journal](cold-starts.md#what-is-left) explains the misses.

| `on-demand --records 400000 --large-records`, once each | Target | On demand | Full |
|---|---|---|---|
| MB to follow 60 batches of 1,000, polls included | 5% | **0.25, or 5.7%** | 4.34 |
| The same for 15 of 5,000 | 5% | 0.27, or 5.0% | 5.34 |
| A get in a kept prefix, µs | As quick | 30, 29 | 30, 29 |
| A get of a record that was read before, µs | As quick | **53, 37** | 37, 30 |

`python tools/cold_herd.py` models 600 runners that start within a second, with no cost for CPU. In three seeds they saved a write within 1.3 to 2.0 s at p99, against a target of 5.
Others' visible p99 was **1.3 to 2.8 times** its usual, against 1.5.

## Snapshots

These ran on four cores of a shared host, with `--large-records`. [The journal](layered-snapshots.md#measured) has the other settings.

| Work | Target | Result |
|---|---|---|
| `snapshot --records 2000000 --changes 21600`, an hour's writes | 5 MB and 2 CPU-s | 1.8 MB and 0.6 s; 0.2.3 160 MB and 4.5 s |
| `aging --records 2000000 --commits 360`, a scale model: bytes uploaded in 30 days, for each changed | 40 | 35 |
| `aging --records 4000000 --hours 55`: the same for hourly layers alone | 4 | 1.6 |

## Large changes and slow links

The rewind and the first `big-commit` ran on one host. The rest ran on a shared host, whose cores were often all in use.
[The journal](costs-follow-the-answer.md) has more.

| Work | Target | Result |
|---|---|---|
| `rewind --records 1000000`: a follower's download | under 1% of the snapshot | 0.005%; c3467f6 0.012% |
| `scattered-import --records 1000000`, with `--changes` of 1% and 10% | about what it changed | 0.84% and 7.9%; c3467f6 0.84% and 112% |
| `scattered-import --large-records --records 6000000 --changes 1100000`, once | 1.5 times its 18% | 18% |
| `rewind --large-records --records 2000000`, once | 5 MB up, 2 s | 0.89 MB, 1.2 s |
| `aging --large-records --records 1000000 --hours 66 --commits 2400 --checkouts 4`, once: a far `sync` after a weekend | 1.3 times what changed | 0.8 times |
| With `--hours 72 --history-hours 48 --checkouts 10`: their disk, and their CPU for folding, against one's | 1.2 and 1.5 times | **1.4 and 1.8 times** |
| A join beside those | the log's end | 0.7 MB of 92 |
| `big-commit --big-records 1000000`: the others' p99 | twice their usual 0.5 to 0.7 s | 0.53, 0.62 and 0.69 s |
| The same with `--writers 8` | twice their usual 0.35 s | 0.46, **0.78 and 0.83 s** |
| Once each, `--by import`; `transact` of 500,000; `del-prefix` of 900,000 | twice 0.5 to 0.6 s | 0.80; 0.66; **1.6 s** |
| `--big-records 32 --noise-bytes 4000000` | the same | **7.9 and 8.9 s** |
| `--by gc --big-records 60000` | the same | 0.54 s, with nothing throttled |
| 100 and 1,000 transactions on one key, in one process | a round each, since each must read a saved commit | 9.3 and 95 s |
| The 100 beside 50 commits a second | the same | 20 s |
| `import` and `join` of 42 MB at 4 Mbit/s | the link's 84 s | 115 and 86 s |
| 100 puts of 60 kB | about their 6 MB | 16 MB (15 to 19) uploaded, in 15 s; **137 MB** in 10 s if the fleet is counted |

## Many keys, other languages and expiry

These are from four cores of a busy shared host. `python tools/time_interfaces.py --records N` reads 1,000 random keys, and these are its medians of five.

| Through | 1,000 records | 4 million |
|---|---|---|
| Python, one by one | 10 ms | 30 ms |
| Python's `get_many` | 1 ms | 20 ms |
| `get --stdin` | 190 ms | 210 ms |
| `serve --stdio`, one by one | 110 ms | 204 ms |
| `serve --socket`, one by one | 149 ms | 208 ms |
| `serve --stdio`, `get_many` | 6 ms | 31 ms |

`python tools/time_expiry.py` expired a million records in 307 s and 129 MB, beside 20 commits a second. Their visible p99 went from 0.55 to 0.60 s,
and a follower got 12 bytes a record. The [journal](expiry.md#sweeps) has a quieter store's figures.

## Measured only on older releases

**None of these has been repeated on format 2.** `git show c3467f6:docs/performance.md` has their targets and settings.
Those marked † had 40 million records.

| Release | Workload | Result |
|---|---|---|
| c3467f6 | `transfers`, in transactions | 37 a second |
| | `gathered`; `many-leases` | 100,000 puts in 67 s and 647 MB; 10,000 leases in 207 MB |
| | `log --key`, `show` or `scan --at`, 20,000 commits back† | 0.4 to 1.0 s |
| 0.1.0 | `join`, 800 MB over loopback† | 3.2 s; with no latency 1.8 s, where Litestream took 52 and 75 s |
| | `behind` by an hour, a day, 14 days† | 0.35, 2.9 and 5.4 s |
| | `reads`† | `get` 36 µs, and 108 at p99; a scan 1.4 million records a second |
| | `import` on 8 cores; `snapshot`† | 54 s and 1.2 GB; 16.5 s |
| | `takeover` and `outage`, with 1,400 runners and a TTL of 30 s† | Taken over within 32 s; work resumes 5.3 s after the outage |
| | `bucketlog-lab store limits`, with 8 workers | 68,000 small requests a second, or 14,000 writes |

A `rewind` of 40 million records has not been measured. Nor have 150,000 jobs on 7,000 runners: 500 checkouts outgrow a machine of 32 GB.
