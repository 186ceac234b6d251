# Format 3 at 40 million records

[Layered snapshots](layered-snapshots.md) had run only on stores of a few million records. Do costs still follow the change at 3 GB?
Mostly they do. [Larger stores](figures-of-0.5.0.md#a-large-stores-life) ran later.

Each command follows `bucketlog-lab bench` and has `--large-records`, at the `s3` profile. Misses are in bold.

## At 3 GB

These have `--records 40000000`, and ran three times in turn with 0.2.3 (d2eef10), at c684f737. Each had 8 cores of a 32-core AMD EPYC, while
three other benchmarks used the rest and the same disk. The test store's files were in memory. The host's other tenants slowed the second and third
runs. Figures are in the order of the runs.

| Work | Command | Target | Result | 0.2.3 |
|---|---|---|---|---|
| A snapshot of an hour's writes | `snapshot --changes 21600 --writers 4 --gap-s 0.2 --seconds 15` | 5 MB, 2 CPU-s | 1.8 MB; 0.5, 0.8, 0.5 CPU-s | 3,129 MB; 95, 154, 152 CPU-s |
| A commit's p99 during it, against before | the same | 1.2 times | 0.45, 1.01, 0.54, but of only 13 to 22 commits | 0.94, 0.60, 0.56 |
| A rewind of three commits | `rewind` | 5 MB, 2 s | 0.9 MB; 1.1, 1.4, 1.3 s | 3,128 MB; 26, 38, 37 s |
| A follower's download for an import of 1% | `scattered-import --changes 400000` | 1.5 times the change | 0.99 | 0.95 |
| `verify` | `import` | 5 s | 4.4, **7.9, 6.2 s** | 33, 41, 36 s |
| An unsorted import | `import` | 60 s | **91, 155, 108 s** | 91, 172, 157 s |
| A join, before the change below | `import` | | 27, 29, 28 s | 27, 29, 29 s |
| A machine's second join | `join --repeats 1`, twice | the log's end | under 0.1 MB; 1.7, 2.2 s | |
| `get` at p50, after a million changes | `reads`, twice | 80 µs | **81, 90 µs** | |

At this size, 0.2.3 still makes an import of 1% an ordinary commit. The snapshot and the rewind upload what they did at 2 million records.

`questions` ran in the same way. These are the blocking API's medians, of three repeats at 4 million and two at 40.

| | Target | 4 million | 40 million |
|---|---|---|---|
| A filter with no index | 0.5 s; 5 s at 40 million | 0.44, **0.70, 0.66 s** | 3.7, **5.1**, 4.0 s |
| A count and a sum by owner | 0.6 s at 4 million | **0.73, 1.80, 0.85 s** | 6.9, 15.5, 10.3 s |
| Building an index | 2.5 s at 4 million | 2.0, **4.1**, 2.1 s | 16, 30, 22 s |
| The filter with it | 2 ms | **3.1, 5.8, 3.0 ms** | **35, 55, 32 ms** |
| The same as a command | a `get`'s time, which was not taken | 0.17, 0.39, 0.18 s | 0.24, 0.34, 0.21 s |

The indexed filter grows with the store, since it [searches each table's sidecar](indexes.md). The passes grow about in proportion.

## Thirty days, at a quarter of the size

`aging --records 10000000 --commits 1800` ran once, at c684f737, on four cores of a busy host.

| | Target | Result |
|---|---|---|
| Snapshots' bytes for each changed, with the rewrites for erasure | 40 | 35.7 |
| A far `sync` after a weekend and a 1% bulk | 1.3 times the change; 10 s at full size | 1.2 times; 3.8 s for 40 MB |
| Twenty checkouts' disk, against one's | 1.2 times | 1.14 |
| Their CPU above the median hour, which stands for folding | 1.5 times | **2.9** |
| A join beside them | the log's end | under 0.1 MB of 850 |
| `get` at p50 | 80 µs | 57 µs |

## Beside SlateDB

`uploads` gives both the same records and commits, and counts every byte of their PUTs: the log, merges and snapshots. It ran once, at 58ec77db.
SlateDB has its default settings.

| Bytes up for each changed | bucketlog | SlateDB |
|---|--:|--:|
| 14 days, up to 600 commits at a time: `--records 2000000 --commits 360` | 46 | 3.1 |
| Two days: `--records 4000000 --hours 48` | 15 | 3.0 |
| 1,000 commits one at a time, after each of those | 259 and 269 | 6.0 |

We upload far more. By `aging`, about 32 of the 46 are snapshots, nearly all of them bases for erasure. A lone commit uploads all of
[`head`](head-contents.md), and came to about 58 kB. Fast-forward flatters SlateDB a little, as its clock does not move on.

## Cold starts with a full ledger

`cold-start --records 4000000 --ended-jobs 3000000 --beside slatedb delta --repeats 3` ran once, at ce49c7d4, and took 16 minutes. It shared four cores
with the run that has no ended jobs. Each cell is the median in seconds, with the worst in brackets. Our medians were 0.5 to 1.0 MB downloaded.

| Work | Target | 3 million ended jobs | None | SlateDB | delta-rs |
|---|---|---|---|---|---|
| Join and read | 0.35 | **0.56** (0.59) | **0.53** (0.57) | 0.92 (0.94) | |
| At 200 ms | 1.7 | 1.68 (1.74) | **1.70** (1.72) | 4.29 (4.33) | |
| Join and write | 0.5 | **0.76** (1.58) | **0.69** (1.73) | 1.75 (3.03) | 0.54 (0.73) |
| At 200 ms | 2.5 | 2.29 (2.38) | 2.19 (2.49) | 18 (29) | 2.66 (2.69) |
| `join`, then `put` | 0.8 | 0.78 (0.86) | **0.90** (0.95) | | |
| Join and run a job | 1 | **1.08** (1.25) | **1.28** (1.34) | | |

## A join had too few connections

Every join of 3.1 GB took 26 to 29 s, with under 9 s of CPU. Downloads in flight were limited to 48 MiB, reckoned by the largest parts.
That suited small records, but large ones make parts of 10 MB on average, and each connection carries 80 MB/s.

`join --records 5000000 --repeats 1`, 393 MB with no part cache, three times in turn on 8 cores, from ce49c7d4:

| Limit | Seconds | Peak memory |
|---|---|---|
| 48 MiB | 3.97, 3.69, 3.71 | 82 to 85 MB |
| 160 MiB, chosen | 1.29, 1.24, 1.38 | 166 to 171 MB |

No other limit was tried. There are still at most twelve connections.

## Where an import's time goes

In one process, a record cost 3.4 µs to parse and sort, 1.5 in the merging pass, 0.5 to count repeats and 1.6 to build parts. That would be 35 s
on 8 cores. The parent's reading and piping would take 25 to 30 s, scaled from 3 million lines. We guessed that larger pipes would help, but
1 MiB saved only about 1 s of those. Nothing was changed.

## A disk that is too small

On a tmpfs of 10 or 30 MB, `join`, `import`, `snapshot --full`, and then `sync`, `get`, `put`, `status` and `rewind` behind another's large import, each exited with 1.
Each named the folder and the bytes needed and free. A join on demand and offline reads worked, and no scratch files kept the space.
Once the disk had grown, the checkout verified, its export matched another's, and the refused `put` was absent.

## Not measured

- `cold-start` and `aging` at 40 million. The runs were given five or nine minutes, which was too little.
- Commits during a fold.
