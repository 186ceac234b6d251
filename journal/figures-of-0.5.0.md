# The figures of 0.5.0

[Performance](../docs/performance.md) gives medians. This page has every run, in order, and what went wrong with the measuring.
Unless it says otherwise, a virtual machine of 32 AMD EPYC cores ran the test store at its `s3` profile, and nothing else. Commands follow `bucketlog-lab bench`, with `--seed 1`.

## Against 0.4.0

e7517e0b ran in turn with 186ecad2, which went first. Every run passed its checks. Later fixes change timing only after a failed request, and were not timed.
In 0.4.0's first run and this release's third, the machine's cores waited 1,226 and 2,180 s for their host's, against 7 to 27 s in the others. Both runs are counted.

| Workload | Figure | e7517e0b | 0.4.0 |
|---|---|---|---|
| `everyday --seconds 60` | Visible p50, s | 0.340, 0.356, 0.426 | 0.340, 0.329, 0.335 |
| | Visible p99, s | 0.659, 0.661, 0.807 | 0.662, 0.650, 0.652 |
| | Saved p50, s | 0.323, 0.342, 0.444 | 0.349, 0.337, 0.341 |
| | Saved p99, s | 0.731, 0.757, 1.005 | 0.874, 0.814, 0.803 |
| | A month's bill, $ | 2,869, 2,879, 2,840 | 2,872, 2,912, 2,859 |
| `sustained --all-near --seconds 15` | Commits a second | 1,453, 1,511, 630 | 641, 1,034, 1,029 |
| | Visible p99, s | 2.42, 2.02, 4.42 | 3.30, 2.17, 2.19 |
| `burst --all-near --give-up-s 60` | All saved, s | 5.74, 6.12, 16.9 | 16.4, 6.43, 5.78 |
| | Visible p99, s | 2.65, 2.50, 7.01 | 8.55, 2.70, 2.36 |
| `lone --seconds 10 --peers` | Saved p50, s | 0.129, 0.149, 0.136 | 0.130, 0.133, 0.142 |
| `tasks --seconds 10` | Commits a second | 346, 339, 358 | 301, 339, 333 |
| | As a share of SlateDB's | 0.76, 0.67, 0.69 | 0.62, 0.67, 0.62 |

So a crowd's rate rose by 40%, and an ordinary day's commits show no sooner. An `everyday` run at d1506d89 died, and its error was lost. These runs kept their errors, and none died, so that is still unexplained.

## Against the first version

ffa1e7e has no combining. It ran in turn with c94a36ec, both under the later harness (`--python`). It [cannot start](baseline.md#everyday) 1,400 runners, so `everyday` has none.

| Workload | Figure | c94a36ec | ffa1e7e |
|---|---|---|---|
| `everyday --checkouts 500 --runners 0 --seconds 30` | Visible p50, s | 0.303, 0.290, 0.309 | 1.20, 1.16, 1.22 |
| | Visible p99, s | 0.574, 0.695, 0.660 | 24.2, 23.4, 25.7 |
| | Saved p50, s | 0.338, 0.308, 0.321 | 0.651, 0.508, 0.667 |
| | Saved p99, s | 0.795, 0.898, 0.819 | Over 1% had no verdict |
| | A month's bill, $ | 1,454, 1,433, 1,447 | 1,410, 1,408, 1,421 |
| `burst --all-near --give-up-s 15` | Saved, of 5,000 | All, in 7.20, 6.01, 5.43 s | 279, 303, 292 in 15 s |
| | Visible p99, s | 3.24, 2.37, 2.31 | 14.2, 14.7, 14.7, of those saved |

## Against the peers

These are of c94a36ec, SlateDB 0.17.0, delta-rs 1.8.0 and conda-forge's Litestream 0.5.10. Within a workload the systems take turns on one store.
To save time, `reader-lag`, and `lone` and then `tasks`, ran beside `cold-start` and then `join`. `writers` ran alone.

| Workload | Figure | bucketlog | SlateDB | delta-rs | Plain loop |
|---|---|---|---|---|---|
| `lone --seconds 10 --peers plain delta slatedb` | p50, ms | 127, 124, 135 | 104, 104, 106 | 314, 305, 312 | 94, 93, 90 |
| | p99, ms | 344, 267, 314 | 233, 209, 220 | 432, 426, 505 | 171, 240, 250 |
| `tasks --seconds 10` | A second | 339, 346, 333 | 472, 472, 496 | | |
| `writers --seconds 10` | A second | 181, 188, 179 | 490, 476, 493, as tasks | 5.1, 5.0, 4.9 | 20.5, 20.6, 19.4 |
| | p99, s | 0.74, 0.60, 0.68 | 0.26, 0.37, 0.26 | 6.1, 5.6, 5.6 | 13.2, 14.1, 13.7 |
| | Writers of 64 that saved nothing | Not kept | 0 | 36, 31, 32 | 9, 13, 10 |
| `reader-lag --commits 60 --intervals 0.3` | p99 by default, s | 0.515, 0.498, 0.501 | 10.0, 10.1, 10.0 | | |
| | p99 at 0.3 s | 0.509, 0.506, 0.510 | 0.660, 0.633, 0.633 | | |
| | A reader's requests a second, at 0.3 s | 3.4 | 39 | | |
| `cold-start --records 1000000 --hours 2 --repeats 1 --only read write --beside slatedb delta` | Read, s | 0.45, 0.63, 0.53 | 0.75, 0.80, 0.92 | | |
| | Read at 200 ms | 1.89, 1.85, 1.83 | 4.50, 4.29, 4.36 | | |
| | Write | 0.70, 0.71, 0.79 | 1.96, 1.98, 1.82 | 0.66, 0.70, 0.65 | |
| | Write at 200 ms | 2.38, 2.47, 2.62 | 8.06, 7.98, 8.24 | 2.46, 2.53, 2.78 | |

delta-rs also failed 102, 107 and 105 of the contending commits, and its cold start is on an empty table.

`join --records 2000000 --large-records --repeats 1` took 0.80, 0.83 and 0.90 s with no cache, in 123 MB. Litestream restored those records in 7.8, 8.2 and 8.3 s, in 69 to 78 MB.
Litestream was timed at nothing else: its one writer commits to its own disk, and does not wait for the bucket.

## A schema's cost

A store with a schema should keep 90% of its rate. [A model](rules-in-the-log.md) said 93%. `sustained --all-near --seconds 15` made 1,276, 1,334 and 1,371 commits a second at 260e7e31,
and 1,307, 1,308 and 1,365 in turn with `--schema`. That is 98% by the medians, and within the noise. The host's cores limit this workload, so a combiner that is the only limit could lose more.

## Files beside a full ledger

`ledger` ran once at each size, side by side and beside the seeding of another store. Each figure is the median of five commands.

| Seconds | One job | A million |
|---|---|---|
| `file put` of 10 MB | 0.92 | 0.89 |
| `file get` | 0.43 | 0.46 |
| A new runner's first job | 0.93 | 0.95 |
| Listing ten jobs | 0.21 to 0.27 | 0.78 to 0.98 |

## A large store's life

Does a chore stall the store's users, or outgrow memory, as the store grows? `lifetime --large-records` ran once at each size, at e7517e0b, on a busy host.

| | 8 million, on 8 cores | 64 million, on 16 |
|---|---|---|
| Options | | `--changes 100000 --expiring tests/p000` |
| A join | 2.7 s, 192 MB of memory, 629 MB of disk | 10.7 s, 193 MB, 4,992 MB |
| Expiry | 24,947 records in 2.4 s, 58 MB | 19,910 in 7.6 s, 66 MB |
| A snapshot | 200,000 changes: 5.2 s, 105 MB, 17 MB up | 100,000: 2.9 s, 89 MB, 8 MB up |
| A new base | 8.6 s, 23 CPU-s, 409 MB | 47 s, 185 CPU-s, 439 MB |
| Most disk: for the chores; to follow | 1,297; 667 MB | 10,007; 5,013 MB |
| The follower's memory | 97 MB | 85 MB |
| Visible, p50 and most: calm | 0.36, 1.13 s | 0.39, 1.08 s |
| During expiry | 0.44, 0.80 | 0.38, 0.52 |
| While the changes are written | 0.41, 1.43 | 0.46, 2.32 |
| During the snapshot | 0.42, 0.99 | 0.42, 1.04 |
| During the base | 0.47, 0.77 | 0.38, 0.76 |
| A cold read: calm | 0.50, 0.69 | 0.54, 0.62 |
| During the base | 0.83, 1.27 | 0.65, 1.23 |

A base's CPU and disk grew eight times, as the store did, and memory stayed flat. The model for 400 million multiplies the larger run by 6.25, so it cannot show a cliff. The follower had too few changes to fold, so its fold was not measured.

**The goal of 12 GB was missed.** Three runs were cut short, and their answers were never checked.

- 160 million records were made and imported in 339 s on 32 cores, with 52 GB of disk at the peak. They took 12.4 GB in the store, whose files were in memory. A million then expired, a million changed and a snapshot was taken. Our limit of 11 minutes ended the run during the new base, and the workload printed figures only at its end. It now prints each phase's.
- A run of 16 million ran into its limit of 200 s. Both limits were wrong guesses: beside other writers, expiry rests between batches and deletes about 3,000 records a second, and the changes are written about as slowly.
- A run of 80 million was stopped during its base, when a disk that others shared ran low. Expiring about 250,000 records had taken 74 s.
