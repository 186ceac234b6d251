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
  claim take the job of a stalled slot still gave 38 s, since soon no slot was free. What works is to stop: once slots
  leave a backlog without a claim, none stays in line for 30 s. Mixed work then costs two commits a job, as before.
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

## One runner on each machine

The next goals were 8 s for the 15,000 jobs, and 0.05 s of CPU for each. Unless it says otherwise, a figure from here on is
from one quiet host of 32 cores, with 70 runners of 20 slots and 30 laptops, each as a machine of its own:

    bucketlog-lab bench jobs --checkouts 100 --concurrency 20 --no-sharing --records 1000

### The roofline

| Bound | Seconds |
|---|---|
| Submitting: 0.5 s of CPU, an upload, a swap, and every runner's download | 1 |
| Twelve commits in a row for each slot, at 0.3 s | 3.6 |
| The combiner's one core, at 0.14 ms to judge a job and as much again to fetch, decode and store it | 4 |
| This host: 200 s of the members' CPU on 32 cores | 6 |

The last three overlap, so the floor is about 5 s on a real fleet and 7 s here. The first job ends after 2.3 to 2.9 s, which is
the largest gap. A runner's profile is flat: no function has a tenth of it.

### What each change gained

| Change, against its parent | Before | After |
|---|---|---|
| One walk down the line a round serves all of a runner's completions: all done | 13.1, 14.0, 14.8 s | 10.6, 11.4, 13.7 s |
| The same: the members' CPU for each job | 15.4, 16.0, 18.1 ms | 13.0, 13.2, 15.0 ms |
| The judge looks an expected key up once a round: its CPU for each job, on the virtual bucket | 198, 216, 248 µs | 137, 143, 151 µs |
| One look at the disk serves a crowd of claims: all done, as shells | 31.3, 31.7, 37.5 s | 26.9, 27.0, 28.9 s |
| The same: the members' CPU for each job, without the shells' | 32.0, 32.9, 34.3 ms | 25.9, 26.3, 27.9 ms |
| Waiters far back in a lease's line share polls: reads of `head` by 20 in 30 s, on the virtual bucket | 900 | 217 |

Each completion had walked the whole line to find its slot's next job. With 140 slots that was a fifth of a runner's time.

### What failed

- **A combiner that takes no jobs.** In a backlog the combiner's core is full, and a fifth of it goes on its own jobs. So I had
  it keep out of the line while many others were in it. A first trial was confounded with the judge's change. A second, on a
  host with cores to spare, gave 8.6, 8.7 and 8.9 s against 8.6, 9.0 and 9.7 s, and no gain for shells. It came out.
- **The lookout** already counts a neighbour's poll as its own, so `want_fresh` would have saved neither requests nor code.
- **An overloaded host can lose its combiner.** Once, with twice as many busy processes as cores, a round took over a second.
  Every writer then swapped for itself, and the jobs took 56 s where they had taken 17. Each still started once.

## What a job costs, part by part

### The chain of requests

To see the floor with next to no CPU, I gave the same 70 runners two slots each and a tenth of the jobs. That took 6.2 s:
1.7 s to the first start, thirteen commits in a row at 0.29 s, and 0.6 s for the far submitter to see the last. A slot's
first job costs two commits, since its name is not yet known to be brief.

The full size adds 0.7 s at the start. The submission is then judged ahead, which from 200 ms away is 0.4 s of CPU and seven
requests in a row: a read, the upload, a read, a post for its turn, a look, a read and the swap. So the floor of this design is
6.9 s, and my earlier 5 s had left out the distance. The rest is the combiner's one core, which spends 0.3 to 0.4 ms on a job.
A tenth to a sixth of that is Python's garbage collector. A threshold of 20,000 cut that by two thirds, but a library must leave
the collector as it finds it, and in an idle `work` a view caught in a cycle would keep old files for much longer.

### What each change gained

The whole series took the 15,000 jobs from 10.2, 10.9 and 13.0 s to 8.9, 9.0 and 9.6 s on the quiet host, and the members' CPU for
each from 12.9, 14.2 and 18.0 ms to 8.2, 8.8 and 10.2 ms. The rows below are from a busy host, where only CPU can be compared.

| Change | Before | After |
|---|---|---|
| A command starts no thread, and does not wait for the watchdog: one runner's CPU for each shell | 18, 20 ms | 11, 12 ms |
| A brief lease has no renewal task, an event no trip to a thread, and secrets are found once: the same, for a function | 5, 5 ms | 3, 4 ms |
| Deletions are tested by the stretch: a checkout's sorting for all the jobs, one run each | 0.48 s | 0.36 s |
| A completion asks the board whether it has ties: the share of a runner's profile | 8% | none |
| Sorting waits out a flood: sorts by 100 checkouts | 269, during the jobs | 102, after them |
| One slow job does not end the staying in line: commits for 900 jobs, 3 of them slow, on the virtual bucket | 1,408 | 953 |

**Sorting.** The submission filled every tail, so the whole fleet sorted just as the first claims began, and the combiner then
looked each job up in a file. Waiting for a crowd did not cover it: the crowd came later, and 70 runners are counted as anything
from 28 to 71. A laptop still sorts the ledger, once, for about 0.4 s. Only a second stack of tail and runs for the ledger would
spare it that, and I have not built one.

*Wrong guess:* that laptops paid mostly for sorting. The benchmark's own members asked the bucket each second whether the run was
over, and then surveyed every runner to explain the notice that said so. They now look in their copies. The comparison above has
that on both sides, but the first figure of 0.12 s a job includes it.

### Shells

| CPU for each shell, on a busy host | ms |
|---|---|
| The floor: `posix_spawn` of `sh` from a small Python | 1.9 |
| With `fork` instead, so that the command can wait at its gate | 4.5 |
| The keeper and the shell, as they are | 7 |
| The runner, beyond the 3 to 4 ms of any job: three files, a folder, a socket and 170 system calls | 7 |

`posix_spawn` would save 3 ms or so, but the command would run before its tripwire was laid, so I kept the gate. Both of the
runner's threads remain, and start when first needed: one at the first output, and one when the lease or the clock first moves.

CPU was not the main trouble. Shells took two commits a job, because among 15,000 some one took over a second, and then nobody
stayed in line for 30 s. One such slot delays one job by a second. Only a stream of them starves the front of the line, so now
it takes a spell of 0.75 s. With one long job in ten or twenty, the longest that a job is overtaken rose from 2.5 to 3.3 s.

One host cannot show the result, since 1,400 shells at once fill it for over a second, and the 15,000 still take 24 to 29 s
there. A third of the fleet with a third of the jobs, which is as many for each slot, took 7.8, 8.7 and 9.2 s.

### On 20 machines

With all 2,000 checkouts and 40 million records, one run of each took 9.8 s, and 10.0 s as shells, at 1.10 commits a job and with
exactly 15,000 starts. The first function ended after 2.9 s and the last after 9.2 s.

| Seconds of CPU, the median, with 15 s of lead-in | 70 runners | 1,330 beside them | 400 in the office | 200 far | All, for each job |
|---|---|---|---|---|---|
| Shells, measured until 29 s, before most had sorted | 2.6 | 0.24 | 0.37 | 0.46 | 0.057 |
| Functions, measured until 50 s | 1.9 | 0.36 | 1.57 | 1.13 | 0.101 |

The first row flatters, since the sorting now falls after it. In the second, laptops are half of the cost. Once the jobs had ended,
293 checkouts showed the last commit 4 to 22 s late. A host had 100 laptops on eight cores, which were all sorting then, and I
take that for the cause without having shown it. Sorting such a tail by itself takes 0.18 s, so most of a laptop's extra second
is unexplained.

### From submit to start, again

Two starts had taken 2.6 and 5.8 s. On the virtual bucket, 1,190 far submissions to five kinds of fleet had none over 0.95 s. So
I ran 1,400 on real processes, and logged every request, and in 700 of them every stall of a loop. One took 5.4 s. In those seconds
99 of the 100 processes stalled for 0.7 to 3.3 s, runnable and each at a different line, while other work took the host's load past
500. No other took over 0.85 s. The outliers were the host's, and the benchmark now says where its slowest job waited.

The usual chain is the link's 0.1 s, a post, the bell, a swap, the lookout's poll, and then a post, the bell, a swap and a look for
the claim. Its median is 0.39 s and its p99 0.53 s even where CPU is free. When the lookout happens to be the combiner it is
0.3 s. Letting the combiner take every job would make that the rule, and would load the one process that all writers wait for.

The last shard of a fan-in is refused once if others were in flight, so the next step waits for two commits of 0.25 to 0.3 s.
It also paused 25 to 50 ms between them, and now pauses 5 to 10. To need only one commit, each shard would have to send both
forms of its completion, with a grant that it will almost never use.

### Ten times the jobs, and a million ended ones

With 21 runners of 30 slots on a busy host, 15,000 jobs cost 10.4 ms each and 150,000 cost 9.4 ms. Each started once, and the
largest member reached 205 MB. A million ended jobs in the ledger add 7% to a runner's CPU for each new one.

`bench ledger` had been timing Python's compiler, for 0.3 s of each command, on a host that writes no bytecode. What remains of a
listing is expanding and searching 287 MB. Two threads made that 0.66 s where one took 0.37 to 0.5 s, since they trade the interpreter at
every block. A cached newest time for each block would spare later listings, but doubles the first and helps little with `--state`.

## Idle runners beside the commits of others

Twenty idle runners on a machine used eight times one runner's CPU, although they shared its polls. Each applied every round,
and woke four more times a second: to check on the poller, and for the sweeper, upkeep and the service's log.

| `bench idle-runners`, on a busy host | Times one runner's CPU |
|---|---|
| Before | 7.8, 8.1, 8.3 |
| Woken only by rounds that change jobs or leases, and otherwise dozing | 3.5, 3.5, 3.7 |
| And those three loops wait until it wakes anyway | 2.6, 2.7, 2.7 |

A dozing process looks every four or five seconds, and only while a poller and its deputy are both at work. It is also woken for
each 16 kB of log, since the machine's news keeps only 32 kB and it would otherwise have to poll. A runner stops dozing while it
holds a lease or waits for a turn, because time without news does not count towards a turn, and it would never step in.

The benchmark first began measuring after 10 s. The machine whose runner had combined the start-up was then still listening,
and the ratio was 2.5 or 4.4 by which machine that was. It now waits 25 s.

## Slots that are prompt and never early

A server may round `Date` either way, so what fell due waited a second more than it seemed to need.

| Way | Verdict |
|---|---|
| Let this machine's clock break the tie | A clock that is a second fast starts slots early on S3 |
| Let a majority of machines break it | A new record, and no help to a fleet of one or two |
| Go by the `Server` header | A proxy may change it |
| Use a time that the bucket has not rounded | Chosen |

On S3, which rounds up, the cautious reading is the true time, so nothing was lost there. The test store only seemed to lose a
second because it rounded down, and under a profile it now rounds as S3 does. Servers such as MinIO round down, but list each
write's time to the millisecond. Their clock cannot be behind a time that they have listed, so the runner that is first in line
writes a probe and lists it, four seconds before a slot and at most about once a minute. A server that rounds down and lists
whole seconds gives no evidence, and its slots still start a second late.

That runner also polls through one whole second, to find when the dates tick over. One that lives on its neighbours' polls may
have seen too few dates to know. With 1,400 slots at midnight, the p99 was 1.05, 1.10 and 1.17 s without this and 1.04, 1.04 and
1.11 s with it, but there every runner polled for itself.
On MinIO, four slots of one runner started 1.06 to 1.17 s late before, and 0.05 to 0.11 s after.
