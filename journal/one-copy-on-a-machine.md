# One copy of the tables on a machine

**Problem.** Checkouts shared the parts that they had downloaded, and nothing that they built. After
`bench aging --large-records --records 1000000 --hours 72 --commits 2400 --checkouts 10 --history-hours 48`, ten checkouts held ten
copies, and a join beside them downloaded an eleventh. They also [took turns to erase](bugs/other-33-followers-take-turns-to-erase.md).

## Options

| Option | Outcome |
|---|---|
| One shared copy, with one state | Not built. A checkout could no longer stand at its own commit, or outlive the cache. |
| Fold at rounds that the log names, and link the result | Not built. Every checkout would have to end a run at such a round and never merge across it, and a join would need a second mechanism for the runs. |
| Put a neighbour's fold under those of one's own runs that the digest shows to be later | Rejected on paper. A put and then a delete leave the digest as it was, so the runs that were kept could hold an erased value. |
| **The cache offers the furthest tables, parts and runs together** | Chosen. Any round will do, since the taker's own tail proves it. It serves sorting, merging, folding, erasing and joining alike. |

An offer is replaced only by one with a later fold, or the same fold and a later round, or fewer runs. So checkouts that folded apart
come together at their next sort. Whoever folds first takes the runs that neighbours added meanwhile, and they merge nothing until it
has finished.

## Results

Once each, on four cores of a busy host, against one checkout on a machine of its own. This change alone, before snapshots had layers:

| Ten checkouts | Before | After |
|---|---|---|
| Disk | 976 MB, 10.0 times | 132 MB, 1.35 times |
| CPU above the median hour, which the benchmark takes for folding | 40.0 s, 7.6 times | 6.9 s, 1.65 times |
| All CPU | 51.4 s | 16.6 s |
| A join beside them | 92.8 MB down | 1.1 MB |

With layers it was 1.38 and 1.82 times. The targets were 1.2 and 1.5 times, for 20 checkouts at 3 GB, which was not run. The disk that is
left over is each checkout's own state file, of 4 to 7 MB whatever the store's size.

## Costs and wrong guesses

- Damage to a linked run now reaches every checkout of the machine, as damage to a part already did. Each repairs itself. A repair takes
  nothing from the offer, and withdraws it.
- Runs used to be copied through the cache. Checkouts on another file system than the cache now each sort their own.
- A checkout used to stop waiting for a neighbour's fold once its runs were four times overdue. One large layer does that to all of them
  at once, so the limit is now an hour.
- Each checkout drew its own jitter, so a machine would have compacted at the earliest of twenty. Taken tables keep their maker's.
- A checkout that stays closed keeps its old files, and one that makes a base for the bucket still folds for that apart.
