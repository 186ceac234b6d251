# The check of 0.5.0

A model that wrote none of the code listed what the brief and the manual promise, recorded what real processes sent and got back while they and the store failed, and
judged the record. It extends the [earlier checks](promise-check.md), which knew nothing of channels, rules, files, lines or hooks. To repeat it, with a new seed:

    tests/promise_check/run

That took 11 minutes, and 49 minutes of CPU, on a host that was heavily overloaded. CI does not run the new parts.

**No saved write was lost, and no answer was wrong,** in the storms and retirements. The figures here are of that command at 60250648, and of the seven new storms again at 260e7e31.

## Method

A *team storm* has 21 members. Ten are laptops on demand, which keep one or two of eight unequal teams. Four are runners, one of them broken. The others use both Python APIs, the command
and the client for Node. One operator freezes, reverts, snapshots and collects. Keys are drawn from a Pareto distribution.

The judge takes the order from `log`, and works out each commit's records from what was sent. It holds each refusal to account too: a `Conflict`, `Forbidden` or `Frozen` must have had its cause at
some commit during the call. The clients look inside only to count narrow calls and to find the combiner. The judge reads the names of jobs' leases in `log --system`.

| Run | What it adds |
|---|---|
| Test store: plain, with a mirror, and with rewinds | 27 kinds of fault, and a combiner that is killed, paused, starved or cut off every 8 s |
| Far | The laptops share 250 kB/s, 200 ms away |
| MinIO | A proxy cuts members off, and gives false 404s, 503s, lost replies and late writes. MinIO has no mirror and no narrow checkouts. |
| Peaks | 130 laptops write at once every 4 s. Up to 122 of them were narrow in one peak. |
| Race | Ten runners compete with no fault, so no job may start twice except as a retry |
| Retirement | Six writers go on at the old place. `retire` is killed, and every file is in turn missing, denied and garbled. The old place is then emptied. |
| The seven older storms, and 15 recoveries | Leases, transactions, imports, expiry, moves and full disks |

The 21 storms recorded 78,982 calls and notes, and 31,584 commits. They had 39,902 faulty replies, 395 pauses, 43 full disks and 48 stops of the store. Members were killed 548 times:
they came back on the same disk 147 times, an old one 92, an empty one 103, a clone 97 and a damaged one 109. The combiner was struck 101 times more.

## What is promised, and how often it was judged

| Promise | Times |
|---|---|
| A saved write is in the log once, where its writer was told, and outlives every checkout | 26,155, of which 2,979 were called while narrow |
| A refused write never lands; a refusal has a cause | 7,008; 7,539 |
| `outcome`, or a handle's `settle`, is true | 430 |
| A read is exact at the commit that it reports, with no false absence or short scan | 35,081, of which 4,645 were called while narrow |
| A read keeps to `max_staleness`; sees its checkout's writes | 31,004; 35,074 |
| A feed has no gap or repeat | 1,058 spans, 102 of them narrow |
| Overlapping calls of one async database or `serve` connection keep their order | 8,227 pairs |
| `expect` holds; transactions are serializable | 5,056; 132 |
| No commit passes a `where`, an `exists`, a schema, a freeze or a job's `writes`, and `patch`, `append` and `remove` leave what the manual says | 16,824 commits, beside 595 `Forbidden`, 260 `Frozen` and 74 freezes |
| A file's bytes are those of its record, and of its writer | 1,017 reads |
| `revert --author` undoes nobody else's write; leaves no damage unlisted | 170 keys; 199 |
| A fenced write lands within its grant; two holders never overlap | 234; 348 |
| A job starts once a lease, saves one result, and keeps to `attempts` | 1,270 jobs |
| A failed or lost job has exactly one hook; no other job has one | 61; 961 |
| `supersede` ends the group's earlier jobs, which never start again | 215 |
| A `limit` is never passed | 711 commits |
| Each change is in exactly one trigger's range; its `keys` are exact | 3,002; 228 |
| A retry goes to another machine; a broken runner stands aside | 35; in 12 storms |
| After `retire`, each saved write and file is in the new store or the export, and no refused one is | About 250 writes in each of five runs, one of them in the final form |
| After the faults, each process writes and reads with no restart | Every storm |

### Losing `head` under load

The recorder of 0.3.0, which is not in the repository, deleted `head` or put it back under eight clients, to try the confirmation of writes. It ran once each on the test store, with a mirror, and on MinIO.
Through nine recoveries, all 774 saved writes were kept, and none of 430 refused ones.

In the run with a mirror, five checkouts ended as diverged, which that recorder counts as a fault. [The manual allows that](../docs/recovery.md) on Amazon S3, and a second model traced each by its offline export.
Three held one write that the store lacks, as their commit 2. The other two held another, as the first commit after a recovery. Both writes were made on a `head` that had been put back,
met a rival's spare, and ended as unknown. Every other write in the five copies was kept. The message that two of them got was wrong: [gap-02](bugs/gap-02-rival-called-a-later-commit.md).

## The checker can fail

After each plain team storm, 22 lies are planted in its record, one at a time, and each must break its own rule. All were caught. One needs more jobs than some storms run, and the output says when it was not tried.

Twelve bugs were also planted in a copy of the product, and all were caught in the end:

- A narrow read that ignores the hashes of other keys, and writes that are decided out of their order.
- An ignored condition, freeze, schema and `writes`, and a revert over others' writes.
- A missing hook, a range that a trigger skips, a `supersede` that cancels nothing, and a runner that does not stand aside.
- A `retire` that takes an unreadable file for a lost one.

Three were missed at first. The `supersede` showed in the race, where jobs queue, and not in a team storm. The runner showed in a race of 60 s, and not in one of 25 s. The `retire` passed three runs, in which files failed only
at random, so that a retry or an earlier try could get each. Now every file fails until a try has given up.

## Findings

| What happened | Whose fault |
|---|---|
| Laptops hardly ever became narrow | The manual's: [oath-01](bugs/oath-01-unlisted-needs-for-the-whole-log.md) |
| A revert of seven keys took three commits, which the judge called applied twice | The manual said that only a large one takes several. So does one that meets other writers. The judge now checks each step. |
| `supersede` left a job `lost` | The manual said that it cancels lost jobs. One whose hook was submitted can never finish, and stays. The judge now allows that, if it ended first and never starts again. |
| With `timeout=3`, 130 laptops and a heavy log, nearly half of all writes ended unknown, and the laptops never became narrow | The workload's, on an overloaded host: each `outcome` makes a laptop follow the whole log for a minute. That record broke no rule. The peaks now use the default timeout, a lighter log and fewer kinds of fault. |

## A second look

Another model reviewed the three changes to the checker, and tried some of what it left out. It found no loss and no wrong read.

| Change | Verdict |
|---|---|
| A revert in steps | Right, but it also let a step land twice. The steps must now write different keys, and a 23rd lie tests that. Six recorded storms pass, but they have only seven reverts between them. |
| A `lost` job that stays | Right, and as strict. Its record must have last changed before the superseding commit, and a hook's submission changes it. |
| The lighter peaks | Weaker: no write ends unknown, so no narrow crowd ever settles one. They hid no wrong answer. |

The peaks ran twice more with `timeout=3` and every kind of fault, and broke no rule. With the light log, 2 writes ended unknown. With the heavy one, 117 of 2,431 did, all but one in a single peak. The laptops then followed the
whole log, and saved their next writes. In the record that had failed, the first peak ended unknown before any `outcome`, and later peaks were saved while no laptop was narrow. So there, `outcome` kept laptops from being narrow,
but did not cause the next failures. Those storms have no slow link, though. On one, lag does feed itself: [gap-03](bugs/gap-03-laptops-keep-a-shared-link-full.md).

These ran on real processes, with scripts that are not in the repository:

| Tried | Judged |
|---|---|
| 204 changes of a schema, 18 of the channels and 57 freezes, among 4,347 commits. Writers were killed and paused, and their PUTs held or late. One of the two runs had a mirror. | No change of 3,127 passed a rule. Each of 607 refusals had a cause, and 77 were of large commits or imports. 822 narrow reads were exact. |
| `del` and `revert` with `force`, in those runs | None of 244 was refused by a rule, and 35 changes passed one. |
| 168 reverts by field, in those runs | Each of 479 fields that they changed was damaged, and no damage was left unlisted. |
| 285 jobs whose results have two files of up to 20 MB, through 29 kills of runners and 8 erasures | 20 attempts were lost. Each job saved one result, with the bytes of its last attempt. |
| `retire` on MinIO, four times, with a 500 in place of a garbled file | Each saved write and file was in the new store or the export. |
| Nine kinds of job and blocked loop | One was timed out wrongly: [gap-01](bugs/gap-01-wrapped-async-job-blamed-for-the-program.md). |
| The testers' 172 scripts for earlier losses and wrong answers, at 947a2191 | 152 pass. The other 20 use what has since changed, and end in the same way at d1506d89. Of those, 13 pass once they are adapted, and 7 test what was removed. |

## Not checked

- AWS, S3 Express, TLS, power cuts, wrong clocks, real networks and fleets of thousands.
- Any promise of time or cost, such as how soon a write is decided or a starved combiner is replaced. They are only required to end.
- That a job starts again only for its runner's fault, except in the race.
- `rewind --force`, an import that makes a snapshot while rules change, a job's `submits`, dependencies and schedules.
- Narrow checkouts beside a recovery, a move or an erasure, and `serve` on a narrow checkout or over a socket. Through Node, only `get`, `commit`, `outcome` and leases were used.
- `retire` across servers.

## After the last fixes

The same command ran twice more, with new seeds and its checker unchanged: at cd929138, and at 458b4a7e, after which the product did not change. All 30 of its runs held each time.
