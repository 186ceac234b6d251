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

## Cancelling

`cancel` used to write only the job's record, so the job's writes went on until its runner noticed: 217 of them with the
runner paused. Closing the grant would stop them, but a `retry` could then overlap the old processes. Instead `cancel`
writes the grant again, unchanged. Its version is the generation, so every fenced write is refused from that commit on,
even by a 0.1.0 combiner, while the lease stays held until the job has stopped.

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
