# Keeping renewals clear of a checkout's own work

## The problem

In 0.1.0 healthy holders lost their leases, and their jobs ran twice, with no request refused. A commit with 850,000
preconditions, an unread standard error, a restore over a 5 Mbit/s link and 16 CPU-bound callables each did it. They
had three causes:

1. Renewals ran on the event loop that also judges, applies and logs.
2. A lease needs [a recent `head`](leases.md#a-recently-confirmed-head), and the only way to read `head` was to apply
   it. So a restore that took two TTLs ended every lease.
3. Every system call gives up the GIL, and getting it back takes a turn of the busy threads.

## The options

| Option | Why or why not |
|---|---|
| Move each slow step off the loop | Not built. The list has no end, and an async program's own code runs on that loop. |
| Renew from a child process | Not built. It alone escapes the GIL. But it needs a second interpreter with the S3 client and credentials for every holder, and must be told all the time that its parent still runs, or a stopped holder would never be replaced. |
| **A second loop on its own thread, with its own connections** | Chosen. It stops exactly when the process does. It logs nothing and never opens the local copy. |

The price is that a process whose main loop hangs for good keeps its leases, as one that hangs inside a blocking `with`
always did.

For the second cause, the side loop reads the first kilobyte of `head` when the local copy has gone unconfirmed for too
long, once for all leases. It cannot see grants there, and need not: within one log a grant passes to another only after
its heartbeat is revoked, which no renewal survives. So it checks only that the log is the same, or was merely rewound.

## The GIL

*Wrong guess:* that a thread of its own was enough. It was for 16 busy threads at the default TTL, and for little more.
Each row is one run of one process with 16 leases on the test store's `s3` profile, for 20 to 70 s, on a shared machine
whose load varied widely. A cell gives the leases lost, and the least time that any had left if none was.

| Busy threads, TTL | 0.1.0 | Own thread | Also slower overtaking | Also short turns (chosen) |
|---|---|---|---|---|
| 16, 30 s | 9 | 0; 14.2 s | 0; 14.0 s | 0; 18.1 s |
| 16, 10 s | 16 | 8 | 0; 5.0 s | 0; 5.7 s |
| 16, 3 s | 16 | 16 | not run | 0; 0.6 s |
| 64, 30 s | 16 | 16 | 16 | 0; 10.0 s |

**Slower overtaking.** A try that is unanswered for TTL/30 is joined by another, on a new connection. When the delay is
our own, each new connection's system calls make it worse. So a try is now given up to four such waits while the loop's
timers fire late.

**Short turns.** One wait for the GIL took 25 ms on average among 16 busy threads, and 187 ms among 64. With the switch
interval at 0.3 ms it took 9 and 34 ms. The interval is lowered only while a renewal is under way. That cost the busy
threads 3% of their work at 16, and 17% at 64. At 0.1 ms the waits were 5 and 16 ms, but every waiting thread wakes once
an interval, and without the slower overtaking it still lost 12 leases of 16 among 64 threads.

## Outages that are nobody's own work

With writes failing for 21 s, 8 of 40 leases were lost, and 24 after 25 s. That is arithmetic: a holder has 18.8 to
28.8 s left when an outage begins, so 22% and 62% run out. Outlasting 25 s would take a renewal every 3.3 s, and three
times the bill for the largest item on it. We kept the pace, and made a lost lease cost its job nothing instead.

That needs watchers to hold back, for they come out of an outage with every heartbeat a TTL old. A watcher cannot go by
its own listings, which work while only writes fail. So while a job's heartbeat is overdue, it does what the holder must
do: it reads `head` and writes under `leases/`. That begins at 45% of the TTL, so it delays no ordinary takeover and costs
nothing while all are on time. With 40 jobs and a second runner watching, on real processes:

| Writes fail for | Jobs run twice in 0.1.0 | Now |
|---|---|---|
| 21 s | 27 | 0 |
| 25 s | 40 | 0 |

### A bucket that fails half of the time

Holders get through that easily, since they try about 45 times before a deadline. But the watcher's requests backed off
to 4 s like any others, so eight failures in a row passed for an outage. Only shortening the pauses was not tried: it would
also let a watcher through at 80%, where a large fleet's holders begin to lose leases. So the test now goes on, about
ten times a second, until successes have made up for the failures at one for 2.5. That ends soon below 71%, and lasts
above. At one for two, chance still made a false outage in about one run in 75. *Wrong guess:* that the test was the whole cause. Most false outages came from the listing.

In virtual time on the `s3` profile, with one dead holder at TTL 30 s and 60 seeds a cell:

| The watchers' requests that fail | Watchers | Before | The new test, at one for two | At one for 2.5, with quick retries of listings and revocations (chosen) |
|---|---|---|---|---|
| Half: takeover at p90, and at worst | 1 | 74 s, 109 s | 49 s, 92 s | 36 s, 47 s |
| | 3 | 33 s, 39 s | 33 s, 35 s | 31 s, 34 s |
| 80% of writes: runs that did not hold back | 3 | 25 | 2 | 3 |

With one watcher, 3 takeovers of 400 took over 45 s.

## Ten thousand leases in one process

With commits in line behind one another all were granted, and yet only 1,574 were kept to the end. Renewals that were
granted together fell due together, overtook one another and drew 9,244 refusals from the bucket. Each release also
searched every write under way for borrowers of its fence. Now 200 renewals and 64 deletions are under way at most, and only
writes that have borrowed a fence are listed. A hung renewal gives up its place when it is overtaken. One run of
`bench many-leases` then kept all 10,000, with no refusal, in 204 MB. It took most of a core, so that is near one
process's limit at the default TTL.
