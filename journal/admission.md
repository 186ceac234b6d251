# A runner takes only the jobs that it has the CPU to keep

This is no longer in use: leases [share a heartbeat](shared-heartbeats.md) instead. Its code and tests are kept as [a patch](admission.patch), which is part of commit afac822.

## The problem

The test of [ledger-04](bugs/ledger-04-saturated-host-restarts-jobs.md) runs 64 computing jobs on one core at a TTL of 3 s. It passed
in development and failed in CI, where the first jobs had three or four grants each. No log was kept.

Putting the runner in a CPU control group gave the same picture. Outside one, Linux shares a core between sessions; inside one, as in
any container, between threads. That CI ran in one is an inference. No job started twice in any run here: leases lapsed, jobs were
frozen, and the runner took new leases. A second runner could have taken them over.

The [renewer](renewer.md) needs about 70 ms of CPU a second for 64 renewals, and one share in 65 is 15 ms. Once it is behind, its
requests time out and it dials again, 262 connections for 248 writes in one profile. Each lapsed lease is then renewed beside its
successor, up to 121 at once. The profile is flat, so no cheaper renewal would make up a factor of five.

*Wrong guess:* that the renewer needed a small part of its share. The test had passed narrowly, with renewals up to 2.28 s apart
where a lease lapses at 2.75.

## Options

Each figure is one run of that workload in a control group, on a shared machine. It is the number of the 64 jobs that were granted
more than once. *Rivals* are other busy processes on the core, in the same group.

| | No rivals | 8 | 32 | Against it |
|---|---|---|---|---|
| As it was | 57 | | | |
| Commands at nice 10 | 0 | 10 | 43 when stopped at 60 s | It fails with 4 rivals, and jobs would yield to all else. |
| 12 more jobs while the runner waits for a core under half the time | 13 | 14 | 24 | A runner with little to do waits little, however crowded its core. |
| Twice the jobs, from 12, while it waits under a tenth | 0 | 0 | 8 | The same flaw, and a runner that is merely busy passes the limit too. |
| **Twice the jobs, from 16, while it waits under four times as long as it runs** | 0† | | 8 | Chosen |

† From a prototype whose limit was twice as long.

The ratio of waiting to running counts the core's other users, whatever the runner has to do. With 16 computing jobs it was 12 to 24.

Handing the heartbeat's ETag from the runner's thread to the renewer should save two requests for each lease. With 32 rivals it made
no clear difference: 0 against 8 with 12 jobs, and 15 against 13 with 16. It is not in use.

## The rule

With `n` computing jobs, the renewer gets `cores / n` of a core and needs `n` renewals in a third of the TTL. At 4 ms for a renewal,
which is about four times the usual cost, the runner may always hold `sqrt(cores × TTL / 12 ms)` jobs. That is 16 in the test, and
at the default TTL 50 on one core and 200 on sixteen. Above that it doubles its jobs at most once a second, while it is not short of CPU.
When it is short and full, its free slots leave the line, so no job waits for them.

## Where it breaks

| | Before | Now |
|---|---|---|
| In a control group, with no rivals | It holds 24 jobs, and loses leases with 32. | It takes 16 at a time, whatever `-j` is. |
| The same with 64 jobs, and rivals | It fails with none. | It passes with 4, 16 and 24 (twice), and fails with 32. |
| Outside one, with rivals in sessions of their own | It passes with 16, in 62 s. | It passes with 16, in 72 s. With 32 it loses no lease, but overruns the test's 120 s. |

The test's jobs end by the clock, so four batches take longer than one. Jobs with a fixed amount of work should not, since the core is full either way.

The doubling has a cost. On four cores at the default TTL, 400 sleeping commands took 4.7 to 4.9 s from the first start to the last,
and 2.8 to 3.3 s without the limit, in three alternating runs each.

Two cases remain, in which leases lapse as before. Jobs that wait at first and later all compute have already been taken, and
[can start twice](bugs/renewer-07-jobs-that-compute-later-start-twice.md). And other
programs can starve even the smallest number of jobs. Nice would help with the first, but nothing that a process may do without privileges reserves it a share.

The limit can also hang jobs that wait for one another. At the default TTL, on a core with six rivals, 64 such commands stood at 50 until
they were stopped after 45 s. Under 0.2.3 all had ended in 12 s. With no rivals they took 6 s, against 3. Each is one run.
