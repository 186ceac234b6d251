# One process renews a runner's leases

## The problem

A runner renewed on [a thread](renewals.md), in the interpreter that also runs jobs' callables. A call that kept the GIL, or 64
jobs on one core, stopped the renewals, and healthy jobs started again. The repair was a *stand-in*: a second process that changed
the heartbeats when it guessed that the runner was starved. Early, it made the runner's own renewals fail (wraps-01). Late, it lost
jobs and locks (relief-05, shift-01). It knew the runner's locks only by their process id (relief-03), and gave up after ten TTLs
(job-10). Twenty bugs came from tuning those guesses.

## The design

The *renewer* runs the same `Renewal` and the same check of `head` as the thread does. The runner posts each lease of a job,
and each lock that a job takes, before the grant is sent. The renewer asks the system before every write whether the runner is
running, so a runner that is dead, stopped or frozen loses its leases as it always did. The safety argument is unchanged: the
deadline counts from the sending of the last confirmed renewal, and moves only while it has not passed.

| Question | Chosen | Rejected |
|---|---|---|
| How they speak | Checksummed records in a file in memory, each with one writer. A deadline that seems to have passed is read again first. | Messages on a socket. A runner that has kept the GIL for an hour would find a full buffer of old deadlines, and any of its threads could declare the lease lost before one had drained it. |
| After an outage longer than the TTL | The lease is lost, but the heartbeat goes on until the runner [has taken a new one](bugs/renewer-01-heartbeat-dropped-too-soon.md). | Reviving the lease at the next renewal. A takeover deletes the heartbeat, and a late first write, or a server that matches a missing key, then makes it anew. |
| While there is no renewer | The runner's thread renews until the renewer reports that the bucket has answered it. That covers its start, its death, an upgrade on disk, and a way to the bucket that was set up in code. Each has its own range of counters. | Letting leases lapse. A slow start would then cost a job. |
| Keys and moves | The runner posts its client's state whenever its keys or place change. The renewer also refreshes keys and follows moves by itself. | Opening the checkout there: 18 MB, and the environment may have changed since. |
| A timeout of a blocked runner | The renewer counts it down, and starts a program that commits it and holds the lock `code of job ID`. | Ending the renewals. The job would be `lost`, and start again beside its own code. |
| A runner that hangs with the GIL | It keeps its callables, as a hung thread does. After ten TTLs, each that is past its `timeout` is timed out, and [its commands are let go](bugs/job-51-hung-runner-keeps-its-other-jobs.md). | Letting go after ten TTLs, as before. A hang and a long call look the same from outside, and only one of the two mistakes starts a job twice. This overturns standin-05. |
| When it starts | With the first grant. Its shell then waits a sixtieth of the TTL, up to 0.5 s, before Python loads. | A timer in the runner, which a job that keeps the GIL would stop. Or with the runner. It then loads beside the first claim, and costs 14 MB to a runner that never gets a job. The first job began about 35 ms later either way. |

Commands still depend on the runner to tell their keepers of each renewal, and to carry their output. So they are frozen while
the GIL is kept, and go on afterwards under the same lease. That time does not count towards their timeouts.

## What it costs

Against 0.2.3 (d2eef10), with compiled bytecode, on the test store's `s3` profile and a shared machine with a load of about 20.
Memory is private, in MiB. CPU is in ms a second, over 30 s of one run.

| | 0.2.3 | Now |
|---|---|---|
| An idle runner's CPU | 11.5 | 11.8, and 0.06 in a renewer that it has started before |
| Beside a runner with one command | Nothing | 14.7 MiB, 1.9 ms |
| Beside a runner with one callable | 18.0 MiB, 4.2 ms | 14.7 MiB, 2.0 ms |

Nothing is started before the first claim, but at first the renewer then loaded beside the first job. From `work` to that job's
first effect, in ms, with the median and range of 15 alternating runs at a load of 35:

| Cores | 0.2.3 | Now, with the renewer turned off | Now |
|---|---|---|---|
| Two | 598 (461 to 747) | 584 (399 to 800) | 633 (500 to 719) |
| One | 613 (504 to 696) | 676 (493 to 743) | 712 (530 to 896) |

So its shell now waits before it loads. On one core, with 31 alternating runs at a load of 13:

| 0.2.3 | The renewer turned off | It loads at once | It waits 0.5 s |
|---|---|---|---|
| 507 (434 to 599) | 541 (426 to 661) | 629 (504 to 805) | 563 (421 to 732) |

The aim was no more than 15 MB, and it is missed. On MinIO with TLS and Debian's authorities, a renewer took 16.4 to 16.6 MiB.
No one import is worth much: `zstandard` takes 0.3 MiB and `pickle` 0.3, and the system's allocator added 0.5.

Python with `asyncio` alone takes 9.9 MiB. Leaving out `typing_extensions` saved 0.3, and code objects' columns 0.1. Running
without `site` saved under 0.1, and would drop a site's own trust of certificates. The test store has no TLS: loading the system's
authorities added 1.0 MiB in a separate process. Reaching the bucket costs one GET for each checkout.

*Wrong guess:* that the renewer would make the thread's code redundant. The thread stays for `lock`, for `db.lease` outside jobs,
for systems without `/proc` and for the simulation, so the product grew.
