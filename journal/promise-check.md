# Checking the promises from outside

The project's own checker shares its authors' picture of the product. `tests/promise_check` was written from the stated
promises, the specified commands and calls, and the manual alone. The source was read only after a failure had been
reproduced.

    PROMISE_CHECK=large ./run test tests/promise_check -n 4 -rP --show-capture=stdout

That takes about five minutes on 8 cores, with `minio` on the path and the right to mount a tmpfs; without either, those
parts are left out. Without the variable, 11 tests take 35 s on 2 cores.

## Method

In a *storm*, 24 members use the command, the blocking API, the async API, `work` and `db.work`. Each records a call
before it makes it, and the answer after. Meanwhile the store fails and is killed, and members are paused past the TTL, or
killed and restarted on the same, an old, an empty, a damaged or a cloned disk (copied while in use). One member's tmpfs
fills. Another rewinds, imports, snapshots and collects. At the end each process must write and read with no restart.
Then all are killed, and a new checkout finishes the jobs.

The judge takes only the order from the log, and works out the records at each commit from what was sent. To show that it
can fail, each test-store storm is judged again with five lies planted in its record.

## What is promised, and how it was checked

| Promise | Check |
|---|---|
| Saved writes are in the log once, at the commit and lineage told, and outlive every checkout | Storm |
| A refused write never lands; an unknown one lands at most once, as `outcome` says; no write is invented | Storm; a held PUT, with Ctrl-C and SIGTERM |
| Commits are atomic; `expect` and `add` hold; a conflict has a cause; transactions are serializable, scans too | Storm; a race on a rule over a range |
| A fenced write lands only within its grant; two holders never overlap; generations rise | Storm; a child that escapes its group; each kind of write under an ended lease |
| A lease that cannot be read is not free; a cut-off holder stops by its TTL | Each of 27 faults alone; a hung store |
| One start a lease, one result a job, no more than `attempts`; the six states; one job an id; one run a slot | Storm; `test_job_states`; three runners on one schedule |
| A read is the exact state at the commit that it reports, in one order, and never goes backwards | Storm, for `get`, `scan` and views |
| Reads keep to `max_staleness` and see their own writes; `watch` has no gap or repeat | Storm, at 0, 1 and `None` |
| A checkout that never restored refuses; one with foreign records is refused and writes nothing | 15 commands on three such folders; objects compared before and after |
| Outages delay or refuse, and never mislead; a server that ignores conditions is refused | Storm; each fault alone against seven commands |
| Old, empty and cloned disks catch up; damage is never shown; a full disk costs no right answer | Storm; each file of a checkout damaged; four levels of free space |
| `rewind` restores values and versions under a new lineage; `import` is one commit; `gc` takes nothing needed | Storm |
| `recover` keeps what its checkout holds, ends leases, and leaves a checkout that is ahead diverged | Four kinds of loss; six recoveries under load |
| The manual's repair of a damaged bucket works | Followed step by step |
| Names, flags, JSON fields, exit codes 0 to 10 and 130; key order; limits; no stored secret | 27 odd keys, 21 odd values, 44 bad inputs. All but the last run on MinIO too. |

## Findings

| | What happened | Found by | Fix |
|---|---|---|---|
| 1, **lost data** | `gc` of a store at `team` deleted the parts and manifests of another at `team/leases`, `team/inbox` or `team/lineages`. It knew its own objects by the last piece of the key. | Trying natural names for prefixes | The whole key must fit. |
| 2, stuck | Each dead transaction's ticket held up its key for 3 s, and faults made tickets faster than that. In the first large storm, transactions were still hung 60 s after the faults had stopped. Killing ten contenders made the next one take 30.1 s, with `timeout=3`. | Storm | A waiter removes all the tickets ahead of it: 4.4 s. |
| 3, wrong refusal | A write with no precondition, called just *after* another checkout's rewind, got `Conflict`: 22 times in 30. It took its lineage from a `head` up to 0.2 s old. | Storm, twice in 21,000 calls | It is proposed once more: 0 in 30. |
| 4, hang | If listings came back empty with the same token, `init` ignored `--timeout` and sent 103,890 of them in 55 s. | Each fault alone | A page that does not advance is a failed request. |
| 5, dropped write | `{"put": {...}, "put": {...}}` saved only the second, and exited 0. | Bad inputs | Refused, in `txn` and in a job's result. |
| 6, names | `bucketlog.aio` lacked the errors, so `except aio.Conflict` failed when it was needed. | Names | Exported. |
| 7, manual | `follow` exits 0 on Ctrl-C, where the table said 130. Decimals are rounded to 64-bit floats. | Exit codes; odd values | Both are intended, and now stated. |

Findings 1 to 6 each have a test in the small run. Two wrong turns: the fix for 4 first went into the S3 client, whose
tests rightly want such a page passed on. And a first test for 3, in the simulation, passed without the fix, so a real
reproduction replaced it.

## Counts after the last fix

All 119 large tests passed, and then two more storms. These are the four storms together: two of 90 s on the test store's
`s3` profile, and two of 45 s on MinIO, where only checkouts fail.

| | |
|---|---|
| Recorded | 28,427 calls and notes; 9,466 commits; no rule broken |
| Writes | 6,938 saved, 2,598 conflicts, 1,128 refused otherwise (1,061 for the full disk), 150 unknown, 180 cut off by a kill |
| Other answers judged | 12,786 reads, 617 watches, 333 transactions, 106 outcomes, 522 moments of holding a lease |
| Jobs | 271 starts; 241 done and 14 lost |
| Upkeep | 27 rewinds, 35 imports, 17 snapshots, 33 collections, 119 joins |
| Harm | 3,273 strikes by 27 kinds of fault; 14 kills of the store; 199 kills and 133 pauses of members; 35 full disks |

The whole check passed once more at b18d08a, after a later change to the writer: 14,224 more calls.

## Seen and left

- The wait for a turn is not bounded by `timeout`. In a storm, where all transactions share one range and their owners
  keep dying, saved ones took 7 to 8 s at the median and up to 19 s, with `timeout=3`.
- Against a silent store, `init`, `join` and `recover` take 5 s to give up under `--timeout 1`.
- `work --until-idle` ends while a job that it does not define is pending. The manual says so and gives the reason, but
  its specification had said "none is pending or running anywhere".
- On a full disk, a read that must catch up raises `DiskError`. An `add` that overflows is refused as "not a number".
- A key that is repeated inside one JSON object keeps its last value, as in other parsers.

## Not checked

AWS, TLS and the credential chain; reboots, power cuts and drifting clocks; the 30 s TTL (storms use 3 s); the end of the
300 s wait after `recover`; the 16-minute bound on late writes; time zones in schedules; metrics; speed, cost and fleets
of thousands. Recovery is checked under load, but not inside a storm. Pauses fall at random, so narrow windows are hit
only by luck. A storm's seed fixes the draws and not the timing, so it does not replay.

The large check was run once more at 460a596, after the last change of behaviour, and all 119 tests passed.

## Format 2

A second outside check asked what the storms miss now that writers post to a combiner. With 24 members they never reach
the 40 writers at which it lists without a pause and reads old records ahead. Nor do they break a lease, or upgrade.

| Gap | Check |
|---|---|
| A crowd | `crowd.py`: 72 processes swap three hot keys and add to one, beside snapshots, collections, rewinds and imports. Every 2 to 5 s the combiner is killed, paused or cut off, or the store restarts. The test requires that `head` counted 60 writers, that posts were sealed into names, and that a collection deleted objects amid a crowd. |
| A stale read that *refuses* a write | The judge took any later change of the key for a cause. Now the cause must precede the refusal, and each writer also swaps a key of its own. |
| `leases --break` | In the crowd, through Python: nothing lands under a grant after the commit that broke it. |
| `upgrade` | A script that was not kept, since it needs c3467f6 installed: 12 processes of that release work through lost replies and late writes, one paused, while `upgrade --force` is killed twice and then ends. They restart on the same disks with this release. |
| Commands that an open process runs | `bucketlog-lab chaos commands` covered it already. |

To show that the crowd can fail, the read-ahead was made to miss the hot keys' changes in one round of 28. The run failed
on the log's digest.

At aea4f2e, all 142 large tests passed, with MinIO, and no answer was wrong:

| Run | Calls and notes | Commits | |
|---|---|---|---|
| Crowd, 90 s | 26,903 | 12,289 | 40 writers or more at 564 of 592 looks; 18 combiners struck, 4 restarts of the store, 13 collections |
| Storm, 90 s | 11,279 | 3,822 | 72 kills, 60 pauses, 27 kinds of fault |
| Storm on MinIO, 45 s | 9,855 | 3,202 | 45 kills, 22 pauses |
| Upgrade | 8,400 | 1,810 | The old release refused with "Upgrade bucketlog", and none of those writes landed. `outcome` settled its 19 unknown ones rightly. |
| `chaos mixed`, 48 checkouts, 90 s | 10,916 | 8,092 | |
| `chaos commands`, 8 checkouts, 90 s | 1,680 | 1,059 | |
| `chaos pause`, `herd` and `throttle` | 1,142 | 812 | |

**One bound was false.** A killed combiner was said to add 1.5 s. When the crowd's processes end without closing, each
combiner dies just after its own write, and each successor asks for up to 0.5 s more patience than the last. The stalls
grew from 1.2 s to 4.05 s, and the guarantee now says so. Once they pass a writer's `timeout=3`, a takeover lands little
but cancellations: on a healthy store, the 72 took about 52 s to make one last write each, and 14 s in another run. The
test allows 60 s. The patience that takeovers add has since been bounded at 0.8 s.

The crowd test's first full run failed on this, when a new checkout with `timeout=3` was refused after the crowd had gone.
Its record, judged afterwards, broke no rule. The test now first makes one write with the default timeout, which took 3.4
and 3.7 s. That write is recorded and judged like any other, and its checkout is deleted before the last one joins. It
stays, since an overloaded combiner may still ask for 3 s before it dies. The price is that this test bounds the first write
after a crowd only at the default timeout.

Not checked: a crowd of 100 or more, which spreads its posts over four shards; and a crowd of commands, or on MinIO.

## Answers, lines and large values

A third outside check aimed at what came with the faster write path. Its tests take minutes each and need a copy to fall
behind in real time, so they run only when asked for:

    PROMISE_CHECK=large OVERLOAD=1 ./run test tests/promise_check -n 4 -rP --show-capture=stdout

| Promise | Check |
|---|---|
| A checkout reads its saved writes through every handle and process, and its writes land in its order | Two new rules of the judge, for every storm. Sixteen ways of reading one answered write. Two readers in tight loops. |
| An answer is as true as the log | `Lag`: large replies reach five members at 20 kB/s, and combiners are killed while their answers hang. A rewind and a move under a lagging writer. |
| A lagging holder keeps its lease and its jobs, and saves nothing once the lease is broken | One story each, beside a rival |
| Timeouts and cancellations in line are reported truly | `Line`: 125 members, four of them with 150 writes at once. The combiner is starved, killed, paused and cut off. |
| Hefty and announced commits are whole or absent | `Heft`: a series of 40 kB writes, and commits of 18 MB, on old, cloned and damaged disks |
| Erasure reaches answers, announced uploads and the machine's cache | The bucket and the disks are searched afterwards |
| A brief job starts once, and leaves no process | 1,500 that each leave a session behind, while watchdogs or runners are killed |

**The new storms found nothing, and reading found three faults**, all in the empty files by which a checkout's processes tell
one another of a write. Each needs a second process at one exact moment, which random pauses do not supply.

| What happened | How often | Fix |
|---|---|---|
| Every read removed an empty `owed/`, between a writer's making it and noting its round there. Other processes then read without that write. | 447 notes in 1,000, beside two readers in tight loops. Real clients showed it too. | Only whoever removes a file removes the folder: 0 in 1,000. |
| The same in `doubts/`, so another process's write could pass an abandoned one | 971 in 1,000, beside a loop that settles doubts | The same: 0 in 1,000 |
| A read took its view and then looked in `owed/`. In between, another process could apply the round and remove the note. | Only staged | It looks first. |

Two tries at `mkdir` and `touch` had looked like enough, but a busy reader is not a rare event.

At 5874ffb all 155 tests passed. Their six storms recorded 118,979 calls and notes, and 52,028 commits.

Not checked: the new storms on MinIO, or behind a link that drops packets; a recovery under a lagging writer; and a full
ext4 disk, where making `owed/` needs a block, as it does not on the storm's tmpfs.

### MinIO on a stalling disk

In one of four runs of the storm on MinIO 2025-01-20, beside other storms on the same disk, `head` went back from commit
109 to 88. Checkouts that were ahead refused as diverged, and the rest went on without those commits.

| Seconds | What the record and the checkouts' rounds show |
|---|---|
| 3.3 | A round 31 is built on round 30. Reads of `head` stall. |
| 5.7 | About when its PUT would time out, reads return round 30. Another round 31, which is empty, is built on it. Reads stall again. |
| 7.9 | Reads return the first round 31, and then a round 32 |
| 9.8 | Reads return the second round 31 |

Both PUTs can only have named round 30's ETag, so the server applied two. With no bucketlog, and `strace` delaying one
rename, MinIO released the key's lock as soon as the client hung up, while its rename onto the key was still pending.
There its clean-up removed the source first, which a rename that is stalled inside the kernel would not allow. That last
step is inferred: counters under random hang-ups and delayed system calls never went back.

So a swap that times out or is cancelled now keeps its connection until it is answered, for up to a minute. A process that
closes its database, ends or is killed just then still hangs up. We have not seen the fault again, but nor could we make it happen at will.

## Format 3

A model that wrote none of the code checked 0.3.0 with a recorder that is not in the repository. Its checker imports nothing of the product. It
reads the order from `log`, holds each commit's changes to what its client sent, and holds every answer to those records.

About 20 processes on three imitated machines use the command, both Python APIs and `serve`, with Zipf keys, on 28,000 records. One machine is 200 ms
away, half the checkouts are on demand, and the TTL is usually 6 s. Processes and whole machines are killed, paused, cut off, cloned, given wrong dates, and
restarted on old or empty disks. Caches are deleted and damaged in use. The store and the mirror fail, and are killed, paused, wiped and rolled back.

**No saved write was lost, and no answer was wrong,** in 30 runs on the test store and MinIO, from 3a171247 to 278508de. They recorded 252,777 calls and 165,430
commits. Eleven runs, with 56,792 calls, were of that last commit. All ran on five cores of one busy host.

| Promise | Times judged |
|---|---|
| A saved write is in the log once; a refused one never is | 141,198; 20,186 |
| On demand there is no false absence, short scan or precondition that wrongly holds | 108,327 calls, with 8,224 saved preconditions |
| A kept prefix needs no fetch, across snapshots and collections | 1,183 |
| A question is exact at its commit | 3,474 with indexes, 389 without, 4,379 on demand and 855 of the past |
| A record never expires early | 73,110. The earliest was seen gone about 1.1 s past its `keep`, counted from the call that wrote it. |
| `serve` keeps the order of one key's calls; keeps `left_s`; ends a silent or vanished client's lease | 883; 2,793; 453 |
| A fenced write lands within its grant | 4,947 |
| A job starts once a lease, and again only for a fault of its own runner | 3,525; 48 |
| A feed has no gap or repeat | 238,058 changes |
| After `upgrade` under load, 0.2.3 writes nothing | 793, in four upgrades |
| A folder with another store's records is refused | 13 |
| A store that returns on an old or empty disk misleads nobody, and `recover` keeps what its checkout held | One run of each |

The faults included 236 kills, 127 pauses, 93 cuts, 55 changed disks, 41 harmed caches, 136 faults of the store and 32 of the mirror.

Three things had not been aimed at on real processes. Five runs had a lasting crowd of 180 or 360 writers, which is enough to space a host's advances. In those, checkouts on
demand were seen to take new tables 67 times while `head` counted 150 writers. And a proxy before MinIO closed, silenced or slowed single connections by their age, idleness and use.

### The checker can fail

It noticed 18 forged records, and 11 bugs planted in the product: a false absence, a short scan, an ignored precondition, an index that skips the newest
changes, early expiry, an inflated `left_s`, a silent client's lease kept, reordered calls, a stale read, an early takeover, and a failed swap called saved.

Two plants first missed their rules. Keeping a silent client's lease hid the inflated `left_s`, so they now run apart. The failed swap needed a lost race, and now forces one.

Every rule that broke without a plant was the recorder's mistake. It did not know that a cancelled job may be cancelled again, that `NotFetched` has a subclass, that an empty scan names its commit on
standard error, or one client's timeout. It stopped copying the log before expiry had ended. And it took the promised stop of an old or diverged runner for a crash.

### Times that were missed

The checker only notes these, since the host was overloaded.

- 803 of 106,565 writes took longer than "every writer gets through" allows, nearly all in crowds.
- When 360 writers started together, on the same five cores as the store, the log almost stood still for 35 s, and about 280 writes ended unknown or refused. With 300 writers, a longer rest before the start, and
  a core for the store alone, it did not. Each was run once, so a starved store is the likely cause, and not a proved one.
- In those crowds, three silent clients' leases of 20 s took 42 to 72 s to end.

### What this record cannot check

- Power cuts, reboots, sleeps that stop a clock, drifting clocks, full disks and real networks. A paused machine here is a set of stopped processes.
- AWS, S3 Express, TLS, credentials, permissions and the masking of secrets.
- Cost, the poll budget, how late expiry is, and an expiry or takeover that is early by less than a write takes.
- Fleets of thousands, and millions of records. `chaos pause --full` passed, but `chaos throttle` and `chaos herd` were run, and passed, at their small sizes only.
- Arrow, Parquet and CSV, exact decimals, the limits on input, time zones, `doctor`, metrics, and life after a `recover`.
- Whether an index served a question. Its files were there, and its planted bug showed.
