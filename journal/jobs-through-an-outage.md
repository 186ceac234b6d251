# How a job outlasts an outage

## The problem

In 0.1.0 an attempt was one lease. When the lease ran out, the runner killed the job and handed it back, and that used
one of its `attempts`. This kept "at most once a lease", but users expect a live runner's job to start once.

- After 32 s of 503s, four 3 s jobs that had all exited with 0 ran again. With `attempts = 1` their results were lost.
- Three outages during one long job left it `lost` for good.
- In the `outage` workload, with the store down for 45 s, all 20 of 20 jobs started twice.

Nobody else could have run those jobs meanwhile, since nobody could reach the bucket. But a runner cannot tell an outage
from its own cable being pulled, so it must still stop acting at the deadline.

## Options

I built only the last. The others fail on reasoning alone.

| Option | Why not |
|---|---|
| A longer TTL | It only moves the limit, and every dead runner's job waits that much longer. |
| Kill and rerun, without using an attempt | The work and its outside effects still repeat. |
| Let the job run on, and fence only its writes | A runner that alone is cut off acts beside its successor. |
| Revive the old lease when a renewal gets through | "Lost is final" is what makes a lease easy to reason about, and a watcher may be halfway through revoking it. |
| **Freeze the job, and take a new lease for the same attempt** | |

The new lease's commit expects the job's record, its claim and its grant to be as the runner read them. The attempt is
still the runner's if the ledger shows its claim, or shows it as the last attempt and `lost`. That second case matters:
a watcher may close the grant without anyone starting the job, and then the runner takes the entry `lost` out again. So
`lost` is no longer quite final, and `cancel` accepts it. A `retry` or a `recover` ends the runner's right, because the
first asks for a new run and the second may have dropped another runner's claim.

No record changed its meaning. A claim gained a last element, the attempt's first generation, which 0.1.0 ignores. With
real 0.1.0 processes as the watcher, a paused runner's job went on when they had only requeued it, and was killed
unwoken when they had started it.

## What went wrong on the way

- **Freezing is not enough.** With four runners and an outage of 6 s, a runner whose own job had finished came back
  first and took a neighbour's frozen job. To a watcher, every heartbeat has stood still for the whole outage. So a
  watcher that was itself out of touch now waits for the holders, and one that was not waits no longer than before.
- **I first let every callable run on,** thinking that only a process can be frozen. For async functions that was a step
  back, since 0.1.0 cancelled them at the deadline. A coroutine is frozen by holding back its wakings. I feared a
  deadlock if it stopped inside the library, but the library does shared work in tasks of its own. A thread really
  cannot be frozen, so its writes wait, and its runner does not start the job again beside it.
- **Ending a job's fence when its code returned failed other jobs.** A write from a thread pool borrows the fences of all
  the jobs in its process. In 5 of 300 simulated runs, one job's end refused a neighbour's write. The fence now lasts
  until the completion is saved, and the completion waits for such writes.
- **Sparing a job that was signalled with its runner broke `attempts = 1`,** which promises never to start twice. Such a
  job is `lost`, and the others are spared.

## A job's own timeouts

Freezing saved the attempt, and the job's code then failed it. With a TTL of 60 s and an outage of 45 s, a `put` timed
out before any freeze. With 30 s, `transact` and `snapshot` woke to find their time gone. *Wrong guess:* that each
place could notice a freeze for itself, as reads and writes did. Some twenty places give up, and an outage can come with
no freeze at all.

| Option | Why not |
|---|---|
| No timeouts inside a job | A job with a wrong proxy, or a backup to a dead server, would hang for ever. |
| Stop the clock while the job's own requests fail | The same: it cannot tell its own trouble from the bucket's. |
| Make it the event loop's clock | Async callers bring their own loop, and retries need real time. |
| Count only time that a later renewal proves good | It moves in steps of 10 s, so a short wait ends far too late or at once. |
| **The runner winds a clock, a few seconds at a time** | |

Each second the runner lets the clock run until its next poll or renewal would be 2 s overdue. So it stops by itself,
whether the bucket is down or the runner is paused. Commands read it from the keeper's marker file, whose lock shows
when nobody is left to wind it.

Of 38 virtual cases that mix calls, TTLs and outages, 29 failed before and none does now. With real processes, 14 jobs
of different commands all ended `done` through outages of 36 to 70 s, at TTLs of 30 and 60.

### The start of an outage

That clock still counted the time until the runner noticed: 3 s, or a third of the TTL when only writes fail. So
`--timeout 1` failed a job in any outage, as did the default at a TTL of 300 s. An outage between two renewals is never
noticed at all. *Wrong guess:* that one clock could serve both a wait and a failure. A wait must end on time, and a
failure only on evidence.

| Option | Why not |
|---|---|
| Set the clock back once an outage is noticed | The call has given up by then. |
| Renew every few seconds, whatever the TTL | It costs most where users chose a long TTL to save, and only shortens the gap. |
| Have the call ask its runner for a test | Commands have no channel back, and every failing job would add requests. |
| **Waits keep the clock. A failing call needs proof.** | |

The proof is an unbroken run of timely renewals, as long as the timeout plus the longest outage that can hide between two
of them. So a job's own trouble shows after 46 to 56 s and not 30, and not at all while its runner keeps losing touch. A
denial waits for the same proof, since a wrong policy is an outage too. A pool's thread has no context, so a blocking call
borrows the clocks of all its process's jobs, as a write borrows their fences.

Eight jobs of different commands, as real processes, all ended `done` in each of three trials: a 36 s outage with
`--timeout 1`, 70 s of failing writes at a TTL of 300 s, and 15 s of 403s. The checker now counts a job that failed with
`Unavailable` or `OutcomeUnknown` as a violation.

### A lock inside a job

`bucketlog lock deploy -- ...` as a job's command still failed it, since the lock's lease ended. That command is now frozen
too, and takes a new lease in place of its old grant, if that is still open. In the first trial the job's own runner closed
the grant first in two runs of three, as only jobs had a reprieve. Sparing every lock would slow ordinary takeovers, so a
grant says whether a job took it.

A waiter's reprieve had a hole, which showed only when other timing changed. While writes alone failed, it tried to revoke for
8.5 s, spared the lock for 15 s, and began again. If writes came back during the tries, it won at once: 12 seeds of 30 failed the
job. While it spares a lock, or after a revocation has failed, it now tests its own writes, and the 15 s count from their return.

### A Python block inside a job

*Wrong guess:* that a block cannot be frozen, and so must be told. A job's own thread cannot be frozen either. What makes
going on safe is the proof that nobody else had the lease in between, and that is the same for a block: the new grant
replaces the old one by its version. So `lock` and `db.lease` now share one `RegainedLease`. The question left was what the
code may learn between the lapse and the proof.

| Option | Why not |
|---|---|
| Have the keeper stop a script at its block's deadline | The stopped process is the one that must regain the lease. Jobs in the runner's process have no keeper. |
| Keep the lease alive by the job's heartbeat | A dead script's lock would last as long as its job, whatever TTL it asked for. |
| Say "held" until shown otherwise | A runner that alone is cut off would be told so beside its successor. |
| Say "lost", and later "held" again | Code that stopped half way would leave its block with no error, and its job would be `done`. |
| Make every question wait | A thread that polls `is_lost` to kill a subprocess would never kill it. |
| **What can wait, waits. What cannot is told, and that is final.** | |

An async job function is held back under its own leases as under the job's. Without that it woke with its job, a moment
before its lock was back, and `check()` failed it. One that has used `is_lost` or `lost()` stays awake, as it has something to stop.

Three cases have no safe way on:

- **A plain `check()` of an async lease, in a task or a script.** It cannot wait without blocking the loop that must regain the
  lease, and only a coroutine that the runner itself awaits can be held back. `await lease.held()` is for those.
- **A process forked in the block.** Nothing tells it the new generation, and a write under the old one must be refused.
- **A grant that a watcher has closed.** The record is gone, so no precondition can show that nobody had the lease since.
  Watchers that felt the outage hold back for that reason.

A holder that alone could not reach the bucket used to stay frozen for ever under `lock`. Regaining now gives up as any call does.

### Waits

`lease(wait=5)` still failed a job: its holder could not release in the outage, and the wait counted the seconds before the
runner noticed, or all of an outage between two renewals. *Wrong guess:* that a wait must end on time. A wait that runs out
is a failure like any other, so it now needs the same proof, and ends 16 to 26 s late at the default TTL. That grows with the
TTL, to 106 to 206 s at 300. Asking for proof only after a request has failed would keep most waits on time, but a waiter only
reads, and never sees that the holder's writes fail. A wait of 0 asks for the present state, and stays prompt.

## Cancelling

`cancel` used to write only the job's record, so the job's writes went on until its runner noticed: 217 of them with the
runner paused. Closing the grant would stop them, but a `retry` could then overlap the old processes. Instead `cancel`
writes the grant again, unchanged. Its version is the generation, so every fenced write is refused from that commit on,
even by a 0.1.0 combiner, while the lease stays held until the job has stopped.

A test of that with a stopped runner once timed out. Stopping the runner at a moment when it held SQLite's write lock
gave the same picture: the job died of `DiskError` and never saw `LeaseLost`. The [tail](local-copy.md#a-tail-with-no-lock)
now has no lock, and the test passed 120 times in a row.

## A runner that cannot start a job

A runner that lacked a script failed fastest, and so took and ended 27 of 30 jobs. `python missing.py` exits like a
script that failed, so exit codes cannot tell the two apart, and a wrong guess would either repeat a job or starve it.
The runner therefore acts only on what is certain: a check before the claim, a failed `exec`, or a function's child that
ended before it called the function.

## At scale

`bench outage --past-ttl-s 570 --lead-in-s 25 --records 10000` ran the reference fleet as 2,000 real processes, with the
store down for ten minutes under 1,400 jobs. Half of the jobs ended as the outage began. The jobs were async functions.
This is one run, on 32 cores that other work shared, so the times are pessimistic.

| | |
|---|---|
| Jobs that started twice | 0 of 1,400 |
| Jobs with exactly one result | 1,400 |
| From the outage to a job's last step, with a TTL of 30 s | 28.6 s at most |
| From the store's return to a job's next step | p50 4.5 s, p99 15.5 s, at most 15.7 s |
| The busiest second after the return | 6,024 requests; 258 got 503 in the first 40 s |

## The steps in full

A runner must reach the bucket to start. After that it rides out any outage.

1. Just before a job's lease ends, the job is frozen. The result of one that has already finished is kept.
2. When the bucket returns, the runner takes a new lease for the same attempt. The job then goes on, or its result is
   saved.
3. If someone has started, cancelled or retried the job meanwhile, or acted on its loss, the new lease is refused, and
   the job is killed without being woken.

Other runners that saw the outage give the holders time to come back before they take anything over. A frozen job keeps
its memory, files and locks, but its network peers may have given up on it.

Inside a job, bucketlog's timeouts and waits count only the time that the runner's renewals prove good, so its commands and
calls sit out an outage or a freeze. A lease that the job takes for itself is regained as the job's is.
