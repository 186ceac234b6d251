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
