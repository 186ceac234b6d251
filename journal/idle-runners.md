# How idle runners avoid racing for a job

## The problem

1,400 runners see a new job within a second of each other, and a claim is a commit. If all of them claim, all but one
are refused. With a backlog it is worse: every free runner wants the same first job, so each round starts about one.

The targets pull apart. One job must start within 2 s with at most 10 claims, though a poll alone can take 1.1 s. That
must hold for a fleet of 3, and for the only runner that can do the job. And 1,500 due at once must start in 5 s.

## Options

- **Race.** Everyone claims the first job.
- **Stagger.** A hash of runner and job, times the fleet's size, is a rank. About three go at once, and the number
  doubles every 0.4 s. It needs no registry, but does need the fleet's size, which the comparison gives it for free.
- **Lines.** Each free seat is a record in the log. Seats stand in the order that they came free, jobs in the order that
  they fell due, and the nth seat takes the nth job that it can do.

`benchmarks/job_matching.py`, at 1325c1f, runs all three in the real runner, on the virtual bucket with the `s3` profile.
These are modelled: one seed, no CPU cost, and 40 jobs in each single-job case. Times are from the call to submit to the
job's start. All three write the seat records, so their cost is not in the comparison.

| Case | Race: p50 / max, claims a job | Stagger | Lines |
|---|---|---|---|
| One job, 3 runners | 0.69 / 0.81 s, 2.35 | 0.69 / 0.81 s, 2.35 | 0.58 / 1.12 s, 1.00 |
| One job, 100 runners | 0.15 / 0.23 s, 11.15 | 0.39 / 0.95 s, 1.52 | 0.71 / 1.14 s, 1.00 |
| Only one of 100 can do it | 0.72 / 0.82 s, 1.00 | 2.08 / **2.79 s**, 1.00 | 0.72 / 0.82 s, 1.00 |
| A third of 100 died idle | 0.16 / 0.26 s, 7.30 | 0.41 / 0.90 s, 1.23 | 1.68 / **2.71 s**, 1.05 |
| 100 long jobs at once | 5.46 / 12.09 s, 41.19 | 0.93 / 3.11 s, 1.41 | 0.86 / 1.40 s, 1.00 |
| 1,000 trivial jobs | 95.87 / 192.71 s, 53.73 | 3.95 / 7.42 s, 1.28 | 3.69 / 6.78 s, 1.00 |

Stagger did better than I expected, and is quicker than lines for one job in a uniform fleet. It loses where runners
differ: the only able runner waits as if 99 others might claim, and the wait grows with the fleet. Mending that needs a
count of runners for each kind of job, which is the registry again. It also ignores priority within its window, and
hashes thousands of jobs at each wake-up.

Lines lose when runners die idle: a dead seat delays the one job that it is matched with by about 1.5 s, and is then
removed. A runner that leaves on a signal removes its own seats. I chose lines, since queues are an everyday thing and
mass death is not.

## Why the order matters

Runners decide at different commits, with hundreds of claims in flight. Sorting seats by name, or hashing jobs onto them,
gives a different answer each time a runner comes free. In the order of the log, both lines only grow at the back and a
claim removes one matched pair, so every position gives the same pairs. A job of higher priority, or a cancel, shifts
the pairs once and costs a few refusals. This made it needless to put the next claim in the commit that finishes a job,
which had been the first plan for speed.

Nothing rests on the lines for safety. A claim expects the version of the job's waiting record, and an absent grant.

## Dead seats

Seats have no heartbeat: refreshing 1,400 of them every ten minutes would double the everyday commit rate. Instead the
seats with no job stand in columns behind those that have one. Depth d steps in after `patience × (1 + log2(d) / 3)`,
and its claim deletes the seats ahead of it. A live runner that was deleted notices and rejoins.

- Depth counts runners, not seats, or one dead runner with 64 seats would cost three times the wait.
- A turn has passed only according to a `head` read after it came, and time out of touch does not count. Otherwise every
  turn would come during an outage.
- A backlog has no spare seats, so a dead seat would hold its job to the end. Any claim may remove seats that are long
  overdue, with a chance of one in the number of claims ahead of it.

Slots, orphans and pruning use the same line and delays, so one runner submits midnight's 1,500 slots in one commit.

## What the full size showed

Measured with `bucketlog-lab bench`: 1,400 runner processes among 2,000 checkouts, all on one 32-core machine that was
doing other work too. The fleet got between 9 and 16 of its cores, so the times are upper bounds.

- **The lines hold.** `idle-start` took one claim for each of 60 jobs, and `midnight` 1,500 claims for 1,500 jobs. A
  backlog on a starved machine took 1.08 to 1.14 claims a start.
- **A livelock in combining, not in matching.** The first `jobs` runs fell to a few commits a second and stayed there. I
  blamed CPU, but the log showed one decision in each round. Writers that had been kept waiting deposed each new combiner
  before its first fetch. With 500 virtual writers and a slow inbox it stayed at 20 commits a second; giving each combiner
  a full term brought back 500. With 250 writers, or a quick inbox, it did not show.
- **Then CPU.** A job is ten record changes, and each of 2,000 processes applies all of them. 9,185 jobs cost the fleet
  1,430 s of CPU, and 15,000 did not finish within 60 s in any run. The board's loop was about a third of a runner's time,
  and the sweeper's search for any open lease an eighth; the first was cut by about 40% in a microbenchmark, and the
  second is skipped while jobs are running. The next step would be fewer records: the seat and the claim could be one.
- **Handing back.** A holder that lost its lease in an outage tried once to close it, so the job then waited for a sweeper
  and a whole TTL: 15 to 37 s with a TTL of 10 s, on the virtual bucket. Trying until the log shows it closed gives 1 to 3 s.

## The line in brief

So that runners do not race for each job, the free ones form a line in the log. The first takes the first job that it
can do, the second takes the second, and so on. If one is dead, the next steps in after about 1.5 s and removes it from
the line.

Of 50 or more idle runners that are alike, the first in line polls ten times a second, since the next job is its own.

In a backlog of jobs that take less than a second, a runner keeps a place in line while it works. The commit that ends
one job then also claims the next, so each costs one commit. If a job runs for longer after all, its runner leaves the line.
The job that waited for it starts a little out of turn. If that keeps happening, for 30 s the whole fleet claims in separate commits.
