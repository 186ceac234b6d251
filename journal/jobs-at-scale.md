# What a job costs the fleet

## The problem

In 0.1.0, 15,000 trivial jobs took 1,400 runners 106 s, and each job cost the fleet 0.41 s of CPU. A job was two
commits and eleven changes, and every runner worked through all of them. The goals were 25 s and 0.04 s.

Unless it says otherwise, each figure here is from 300 checkouts, all near, on 32 cores that other work shared.
Figures of CPU moved by a third between runs.

## Where the time went

I expected the board, a runner's picture of the ledger, to be most of it. A sampling profiler in every member of
`bench jobs` showed otherwise. These are the milliseconds that one runner spent on the fleet's 15,000 jobs:

| Indexing the tail, to look up its own few keys | Compacting | Following the board | Matching |
|---|---|---|---|
| 260 | 130 | 120 | 15 |

So the board is a quarter of what a runner pays for the jobs of others. A checkout that runs nothing paid 180 ms, which
for 2,000 of them is already 0.024 s a job. **While every checkout holds the ledger, the cost of a job grows with the
fleet,** and no way of matching changes that. A claim has to stay three records, or a 0.1.0 runner would misread it.

## Carrying the next claim

A slot learns its next job from its place in [line](idle-runners.md), and got that place only from its completion. I
built two ways round this.

- **Stripes** (commit 7527d78). At its first claim, a slot takes every nth job of the backlog as its share, where n is
  the number of slots in the fleet. It then ignores the board until that share is done.
- **Staying in line.** In a backlog, the claim of a job whose name was brief last time sends the slot to the back of the
  line instead of removing it. A 0.1.0 runner sees an ordinary slot, and agrees on the pairs.

| | Separate claims | Stripes | Staying in line |
|---|---|---|---|
| 15,000 jobs on 1,050 slots, two runs | 15.5 and 16.6 s | 12.7 and 12.7 s | 12.8 and 12.6 s |
| The fleet's CPU in those runs | 265 and 278 s | 251 and 248 s | 237 and 281 s |
| Modelled, 1,200 jobs on 40 runners: time, commits | 16.7 s, 2,382 | 10.7 s, 1,390 | 9.2 s, 1,272 |
| The longest that a job started after a later one | 1.2 s | 7.4 s | 1.1 s |
| The same, if one job in 20 takes 20 s | 1.1 s | 27 s | 3.0 s |
| The same, if three in ten do | 1.2 s | 148 s | 2.9 s |

Ignoring the board saved nothing that could be measured, and it gave up the order of jobs. So slots stay in line.

Safety does not change. The commit has the preconditions and fences of both a completion and a claim. If it is refused,
the completion goes alone. Six runners of each release did 3,000 jobs with exactly 3,000 starts.

### What went wrong

- **The oldest jobs starved.** A slot whose job runs long leaves the line after a second. But such slots gather at the
  front, so its job fell to the next of them. The worst delay was 39 s with three long jobs in ten. Letting a random
  claim take the job of a stalled slot still gave 38 s, since soon no slot was free. What works is to stop: once any slot
  has left a backlog without a claim, none stays in line for 30 s. Mixed work then costs two commits a job, as before.
- **A cancelled `work` spent an attempt of a job that never started.** That had always been possible during a claim, and
  now a busy runner was nearly always claiming. A cancelled claim is now withdrawn.
- **Each attempt held its successor,** and the slot held the first, so a runner grew by 6 kB a job until the backlog ended.

## Paying less for the jobs of others

- **The tail.** A search now remembers how far it got for each key, and the last round that it decoded. With 1,390 slots in
  the fleet, a runner's look-ups fell from 380 to 130 ms. It still indexes the tail once the burst is over, for 90 ms,
  when its sweeper searches for open leases.
- **The line.** Every idle runner walked to its own place at each change, to learn when it might step in. Nobody's turn
  comes before one patience has passed, so until then it looks only as far as the jobs reach.
- **Schedules.** Names with the same times and mark are worked out once. Following 1,500 of them through one slot fell
  from between 4 and 7 ms to 1.6 ms.

## From submit to start

Only the first runner in line decides how soon a job starts, so in a fleet of 50 or more it polls ten times a second. That
costs about $10 a month. With 98 runners it took the p50 from 0.33 to 0.24 s, and the slowest of 50 from 0.61 to 0.36 s.

At midnight, 1,500 jobs on 1,680 slots started within 1.5, 2.0 and 2.1 s at p99 in three runs, and within 1.8 and 3.0 s
in two with too few slots. In the first, the slots were saved after 0.24 s, nearly all runners had seen them after
0.77 s, and the rest was the crowd's claims. Submitting slots a little early would save the first half. I did not,
because `schedule pause` would then return and a slot still run.

## A million jobs

`job list -n 10` decoded every job, and took 2.1 to 2.6 s. An index by age would add a change to every job, and would lack
the jobs that 0.1.0 submits. But expanding all the blocks takes only 0.11 s, against 0.68 s for decoding them. So the
listing searches their bytes for a recent enough time, and decodes the few that match. That takes 0.3 to 0.45 s, on top of
0.25 s to start the command. A pending job has no text of its own to search for, so `--state pending` still takes 1.3 s.
On a busier machine the whole command took 0.8 to 1.0 s. A new runner's first job printed after 0.6 to 0.9 s.

## Memory

A runner with a steady stream of jobs grew, although the number of its Python objects and malloc's bytes in use did not.
Slow work runs in whichever thread is free, and glibc keeps what each thread has freed in an arena of that thread's own.

| Resident after | 5,000 commits | 32,000 | 60,000 |
|---|---|---|---|
| As it was | 45 MB | 75 MB | 105 MB, and level |
| With `malloc_trim` after each compaction | 41 MB | 65 MB | 70 to 74 MB |
| With one arena too | 40 MB | 51 MB | 50 MB at 50,000, the last reading |

The library trims. Only the `work` command takes one arena, since that is a choice for a whole process.

## What the full size showed

On a quiet machine of 32 cores, 301 runners among 430 checkouts did 3,200 jobs in 5.6 to 6.6 s. With all 2,000 checkouts on
that one machine, **the fleet started only about 8,500 of the 15,000 jobs in 83 s,** in two runs, and a third ran out of ports.
No answer that was checked was wrong. With 60 checkouts to a core, most writers give up on the combiner and fetch the
whole inbox themselves, which starves it further.
The goals of 25 s and 0.04 s a job have not been shown, and 7,000 runners have not been run.
