# Measuring on a fleet with distant sites

## The problem

0.1.0 was tuned on 2,000 like checkouts next to the bucket, and its bill counted only requests. On twenty machines with
delays between them, its p99 from call to visible rose from 1.3 to 2.2 s, and transfer cost more than the requests did.
A design that is judged without distance rewards whoever wins a race. So distance had to be the benchmarks' default, and
cheap enough to use after every change. [Benchmarks](../src/bucketlog_lab/bench/README.md#the-reference-fleet) defines the fleet.

## Where the links are made

| Option | Verdict |
|---|---|
| Shaping in the kernel, with a network namespace for each site | Not built. It has real TCP, but needs root. |
| A delaying proxy for each site | Used only as a check. It would copy every byte once more, and a burst sends 2.8 GB. |
| **The store delays and paces each request, by the site in its access key id** | The default. The store's workers share one queue for each direction of a link. |
| Separate hosts on a real network | Kept, as `--real-links`. |

The store's delays agree with a proxy's. A burst of 200 checkouts was all saved in 3.92 s with the store's links, and
in 3.78 s from ten harnesses on one machine, of which three were behind proxies. The far site's median wait was 0.70 and
0.68 s. The first of those runs was of 1325c1f, and the second of a slightly later commit.

**A full link is kinder in the store than on a network.** At full size the burst takes 7.5 to 8.5 s here, and took
15.9 s on twenty machines. The cloud is done at about 4.4 s in both, so the difference is all in the far site. The store's
link has no slow start or loss and never idles, which is the likely cause, but we have not shown it. Compare designs on
one host, and confirm a burst's figure on a network.

## Mistakes in the harness

- **The barrier made far hosts late.** Every host read every other host's object in turn, so a far one began 8 s
  late. Now host 0 decides, the others read one object, and the start allows ten of the furthest host's round trips.
  In the run behind proxies, the last checkout began 8 ms late.
- **Members ran on uvloop,** which users' programs mostly do not. They now use the standard loop. So does the store,
  which lets the package drop the dependency: in a full burst it uses two cores and runs 2 ms late at p99.
- **Waits covered only saved writes,** so a writer that starved improved the p99. It now counts as infinite.
- **A busy crowd hides the harm that guests do.** Eight near writers that rest for a second or less already combine, and
  three far guests left their median unchanged. When they rest for 3 s, the guests make it seven times as long.
  Likewise a transaction on 100,000 keys is saved beside 50 commits a second, and not beside 2.
- **A rewind right after a snapshot is free:** the follower fetched 0.02% of the snapshot. With 10,000 scattered
  changes since the snapshot it fetched 103%, so the workload makes those first.
- **One minute is too short for `everyday`.** A cloud writer's median wait outside the peaks, taken every 30 s, jumps
  between about 0.1 and 0.8 s. The far site makes half of the fleet's listings, so the slow spells are most likely a far
  checkout combining. A one-minute run on twenty machines had given an overall median of 0.27 s. Five minutes give 0.64
  to 0.78 s.

## 1325c1f on the reference fleet

Each line is `bucketlog-lab bench ... --python PATH`, where the interpreter has 1325c1f installed. The store had 100,000
records. Every answer was right. Each figure is a single run.

**The machine was shared.** It has 32 cores, and other work used from none to all of them. The `everyday` runs went two
at a time: 14 to 18 cores were busy on average, all 32 at moments, and the store ran at most 4 ms late at p99.

| `everyday`, 300 s, about 1,060 commits | Default | `--no-sharing` | `--all-near` | `--awake 300` |
|---|---|---|---|---|
| Call to visible, p50 / p99 | 1.11 / 2.26 s | 1.04 / 2.35 s | 0.68 / 1.29 s | 0.90 / 2.12 s |
| Its p99 at cloud, office, far | 2.24, 2.28, 2.33 s | 2.33, 2.35, 2.44 s | | 2.11, 2.12, 2.21 s |
| Wait for saved, p50 / p99 | 0.78 / 1.82 s | 0.64 / 1.93 s | 0.22 / 0.60 s | 0.34 / 1.60 s |
| Its p99 for cloud, office, far | 1.43, 1.50, 4.64 s | 1.42, 1.44, 3.93 s | | 1.43, 1.37, 4.53 s |
| A month's requests | $2,427 | $2,395 | $2,349 | $616 |
| A month's transfer | $5,377 | $3,399 | | $740 |
| A laptop's download | 38 kB/s | 24 kB/s | 21 kB/s | 5.3 kB/s |
| CPU a commit: a cloud machine, a laptop | 14.3, 0.51 ms | 0.65, 0.49 ms | 13.6, 0.50 ms | 4.2, 0.19 ms |

A machine's checkouts share only parts in 1325c1f, so the first two columns are really two samples, with seeds 1 and 2.
We have not found why their downloads differ so much. Take the whole bill as between $5,800 and $7,800.

| `burst` | All saved | Of that, the cloud | Saved p99 | Visible p99 | Cores busy, and the store's lag |
|---|---|---|---|---|---|
| Default | 7.45 s | 4.38 s | 1.92 s | 1.89 s | 11, 2 ms |
| | 8.47 s | 4.63 s | 1.85 s | 1.99 s | 27, 21 ms |
| | 23.5 s | 23.4 s | 8.85 s | 9.02 s | 32, 203 ms |
| `--all-near` | 4.49 s | | 0.91 s | 1.36 s | 21, 14 ms |
| | 5.77 s | | 2.03 s | 2.32 s | 28, 32 ms |
| `--all-near --fault kill-combiner` | 5.71 s | | 2.30 s | 2.70 s | 11, 1 ms |
| | 7.24 s | | 3.37 s | 3.66 s | 30, 32 ms |
| `--all-near --fault pause-combiner` | 5.61 s | | 2.45 s | 2.77 s | 19, 2 ms |

A burst needs about 11 cores, so the rows with more measure the other work too, and the third measures little else.
About 200 writes were refused in each. `sustained --all-near` made 1,350 commits a second with a visible p99 of 6.7 s. It
held about 1,850 until it filled the cores.

These need few cores, but ran while other work kept 12 to 32 of them busy.

| Workload | 1325c1f |
|---|---|
| `lone --gap-s 1 --seconds 60` | p50 0.08 s |
| `lone --reopen` | p50 0.11 s, p99 1.0 s, and 1.7 listings a put |
| `tasks` | 589 a second |
| `guests --kind far --writers 1 --guests 1 --gap-s 0` | The guest saves one write in 13 s, and gets no verdict on its other |
| `guests --kind far` | The near median goes from 0.12 to 0.81 s; the guests' p99 is 3.6 s |
| `guests --kind slow` | From 0.11 to 0.45 s |
| `guests --kind exiting --guests 24` | From 0.11 to 0.32 s, and the near p99 from 0.8 to 8.3 s |
| `one-shot --unclosed --writers 24 --commits 24 --all-near` | The slowest takes 22 s |
| `writers --writers 24 --head-writes-per-s 5` | 4.4 commits a second, and two writes unavailable |
| `transfers` | 34 a second, p99 36 s |
| `transact --writers 1 --think-s 1 --adds-per-s 2` | Saved only after the adds stop, at 26 s |
| `relock` | The waiter is passed over up to 35 times |
| `big-commit` | 2.7 s alone and 4.2 s beside the others, whose p99 goes from 1.0 to 4.4 s |
| `big-commit --big-records 1000000 --rate 3 --writers 8` | 10.8 s alone; not saved beside the others |
| `big-commit --by transact --big-records 100000 --rate 2` | 9.7 s alone; not saved beside the others |
| `big-commit --by del-prefix --big-records 227000 --rate 2` | 3.1 s alone; not saved beside the others |
| `big-commit --by import --rate 3` | 2.9 s alone and 3.1 s beside the others |
| `gathered` | 10,000 saved and 90,000 unavailable, in 819 MB |
| `many-leases` | 60 kept, 7,940 lost and 2,000 refused |
| `rewind --records 1000000` | The follower downloads 103% of the snapshot |

## What was left apart

Benchmarks and chaos runs share the harness: its flags, store, processes, barrier and clock. They keep their own
activities, because a chaos run writes an event for every call and a benchmark
[cannot afford to](benchmark-harness.md#checking).
