# How old a record is, and who deletes it

Nothing expired, and the manual's recipe needed the date in every key. Deleting 1.2 million records that way had taken 413 MB.
A large fleet adds 25 million results a day. Expiry deletes for good, so no one wrong clock may make it early.

## A record's age

A record's version is a commit, so the question is when a commit was made.

| Option | Why not |
|---|---|
| A time in each record | A new table format, and bytes for every record that never expires. Not built. |
| A table of commits and dates that a chore adds to: the starting design | A `keep` of 10 s needs a commit twice a second. And where only commands run, nobody adds to it, so `put`, a long wait and `gc` would delete nothing. Not built. |
| The times that rounds already carry | A new process believes its first date. One that is 30 days behind makes its write 30 days old. Planted in the seeded test, this removed a record early in 3 of the 8 seeds that have wrong dates. |
| Those times, with a flag that the builder's clock agreed | A server whose clock has drifted by seconds would never expire anything. Not built. |
| **Each round states how much later it may have been built** | Chosen. It takes one byte that was spare. |

The byte covers the later of the bucket's date and the builder's own. "Now" is the earlier of the bucket's and the sweeper's. Elsewhere
a bucket that keeps to a date for an hour overrules the machine. Here nothing does, so a machine with a wrong clock expires late or never, and others do it.

Collection already reads every round that it drops, so it keeps their dates, thinned to a fortieth of their age. It does so in a store with no rules too.
Otherwise a first `keep` of 90 days would report no records, and delete months of them at once 76 days later. Giving those dates a commit of
their own changed commit numbers after `gc`, which seven tests noticed, so they go in the commit that `gc` makes anyway.

At first the age counted from when the round was built, so a writer that was paused before its swap saved a record that was already old
([expiry-01](bugs/expiry-01-a-round-that-lands-late-is-already-old.md)). Counting from the next round would close that, but a quiet store has none.
So `head`'s `Last-Modified` dates the newest round, and the next round states any delay. A byte of its own would have changed every frame's
layout, so it shares the doubt's. The cost is that the next round seems younger by the same delay.

**Missed:** a tenth more, for a `keep` under 30 s. At 10 s, records went after 11.5 to 12.6 s. Dates are whole seconds, S3 rounds them up and
others down, and no reply tells which. That is 2 s, and taking it back would trust one machine's clock. Beside an open `serve`, 60 records
went after 10.9 to 11.6 s. `gc` and `apply` can wait out their own half: at 11 s, `gc` deleted the record in 8 tries of 12 without that wait, and in all 12 with it.

## Rewinds

A rewind puts old versions back, so a rewind of a mistaken expiry would be undone by the next sweep. Starting every record's time again is safe, but
then one rewind doubles a store, and weekly ones stop expiry. So a rewind notes the lowest and highest version that it put back under each rule.

These records count as younger than they are:

| Records | Count from |
|---|---|
| Written before the store's `upgrade` to format 3 | The store's first write after the upgrade |
| Written before the first rule, in a store that keeps under an hour of history | The start of the history that the store had when it got that rule |
| Written within the history that a `recover` lost | The first write after the recovery |
| Put back by a `rewind`, even if their rule came later | The rewind |
| With a version between those of two records that a rewind put back, if all three then had the same rule, or none | The rewind |
| Written just after a write that was delayed on its way to the bucket | Their own write, plus about that delay |

## Sweeps

Each commit expects the lineage, the rules' version and each record's, so no lease is needed for safety. Upkeep's lease would have held off
snapshots for hours, so a due time in the store spares duplicate work instead. A sweep scans its whole prefix, 25 times in each `keep`.

Wrong guesses, found by running it:

- **Small batches would bound the memory.** `gc` of 4 million records peaked at 983 MB, since only a following checkout sorts its tail. Compacting between
  batches made that 139 MB. On demand it was still 617 MB for 2 million. Publishing a layer there made it 180 MB for 4 million.
- **A refused batch could simply be planned again.** Beside 100 writes a second to 900 old records, none ever landed. A batch now shrinks to a quarter, and doubles again.

`tools/time_expiry.py`, once each, on four cores of a shared host, at the `s3` profile, with random 16-digit keys:

| Others' commits | Records | Time | Their visible p99, before and during | Commits sampled | A follower's bytes a record, with all else that it got |
|---|---|---|---|---|---|
| 20 a second | 1,000,000 | 307 s | 0.548 and 0.601 s | 1,149 and 6,067 | 12.0 |
| 2 a second | 800,000 | 193 s | 0.466 and 0.568 s | 396 and 386 | 11.2 |

The target was 1.2 times. The second row is 1.22, from only four commits in each tail; its p90 rose by 3%. At these rates 25 million take about two hours,
which is extrapolated. A follower on demand got 0.2 to 0.5 bytes a record. Batch sizes other than 5,000 were not tried.
