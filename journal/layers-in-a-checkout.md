# Layers in a checkout: reads, catching up, rewinds and imports

**Problem.** In a store that is in use, every part has some change. So a catch-up past a snapshot, a rewind and a scattered import each
moved all of it. Figures are from single runs with `--large-records`, on four cores of a busy host. Nothing was run at 40 million records.

| Work | Before | After |
|---|---|---|
| `aging --records 1000000 --hours 66 --commits 2400`: a far `sync` after 63 hours | 97.6 MB, 2.9 times what changed; 4.6 s | 26.6 MB, 0.8 times; 3.4 s |
| `rewind --records 2000000` | 158.7 MB up, 3.9 s, 5.3 s of CPU | 0.89 MB, 1.15 s, 0.5 s |
| `scattered-import --records 6000000 --changes 1100000`: a follower's download | 559 MB | 86 MB, the size of the records |
| `verify` of 4 million records | 2.8 s | 0.7 to 0.9 s |

## Reads

A layer's tables are kept as consecutive runs, so the checkout's files did not change. Neighbouring runs whose keys follow one another are
read as one *level*: a `get` asks one filter of each. Over twelve levels, merging becomes eager. On 4 million records, six layers took `get`
from 34–38 to 41–43 µs at p50, and a scan of ten records from 61–93 to 233–296 µs.

A layer keeps the deletion of every lease and job that came and went, since a copy that stands inside its stretch needs them. Scans of
those ranges would pay for that until the next fold. So layers are cut where the system records begin, and a restore rewrites that piece.

## Catching up

Each layer of each listed snapshot is a step from a range of rounds to one round, beside the log. The cheapest path starts from the copy
or from a neighbour's tables, and the newest snapshot is taken only if it is smaller than that. Beside the bucket a byte of log still
[counts as sixteen](replay-or-restore.md), and elsewhere as one. A copy that was away over a new base thus takes the old base's layers,
some log, and the new one's layers, and folds when that falls due.

A layer that was made from the log is unproven. A repair takes none, or a wrong one would come back for ever, and a restore goes round one
that is lost.

## Rewinds and imports

Both are still resets, with one layer of their own on top. Making them ordinary commits was rejected on paper: millions of changes would
lie in every follower's tail.

A rewind needs the old records of the keys that changed. The local copy has them only until its tail is sorted, and whole parts cost about
10 MB for each key. So it reads blocks by ranges, and skips the filters, which are larger than the blocks that they would spare. It also
looks up the changed system records, which it does not put back, since only then does the digest prove the result. If that fails, or a whole
new base lies between, it builds a whole base as before.

## What gained little

| Try | Result |
|---|---|
| Hashing records with no Python step for each | An unsorted import of 4 million went from 11.0 s to 9.1–10.2 s. Kept. The aim was half, and the profile is now flat: no step is over a sixth. |
| A pipe of 1 MiB to the import's workers | 10.3 and 10.4 s, against 10.2 and 10.0. Dropped. |
| Merging 220 runs at once, and not in two passes | 12.1 to 12.5 s, against 9.4 to 12.1, and 80 MB more for each worker. Dropped. |
| Merging large runs in a worker, and not in a thread | The same process's commits had a p99 of 199 ms during merges against a usual 151, and then 140 against 176. Kept. There were only 47 and 116 such commits. |
| Commits during a fold, which was in workers already | 197 ms against 151, and 207 against 176, on about 120 commits each. Unchanged. |
