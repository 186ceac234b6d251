# The simulation and the history checker

The promises are about rare orderings: a reply lost just as a lease ends, a rewind landing while a disk fills.
Hand-written tests reach only the orderings that someone thought of. We wanted a search, and a judge of its results
that does not share the product's mistakes.

## How a process is stopped

| Option | Verdict |
|---|---|
| Cancel its tasks | Not a crash: `finally` blocks release leases and delete heartbeats, which a killed process never does. |
| One event loop for each process | Pausing is trivial, but a test cannot await a future of another loop. |
| **One loop; each callback belongs to a process** | Chosen. A paused process's callbacks wait; a crashed one's never run, and its tasks stay referenced so that no `finally` runs. |

The first two were reasoned about, not built. The loop is our own (about 300 lines) rather than a subclass of
asyncio's, so it leans on none of that class's private parts. Three things would have broken replay, and are closed off:

- asyncio keeps tasks in sets, ordered by address. Our tasks hash by a serial number.
- The cycle collector frees file locks at moments of its own. It is off during a seed.
- A grant held the process id, which changed the size of a round and so when it was sealed. The id now comes from
  `Environment`.

The local copy is real files in `/dev/shm`, with real SQLite and real `flock`. A crash unlocks the process's locks.
A full disk is either a small answer from `free_disk_bytes`, or `RLIMIT_FSIZE` lowered while that machine's callbacks
run, so that the kernel refuses real writes. The second found a bug that the first could not.

## How the checker learns the order

A client that crashes never learns its commit number, yet every later read depends on it.

| Option | Verdict |
|---|---|
| Search for a linearization, as Knossos does | Exponential in the writes in doubt, and needless: replies carry commit numbers. |
| A marker record in every write | Changes the workload, and a rewind erases the markers. |
| **The write's id as its commit message, found in the log** | Chosen. |

The log supplies only the order. The records are worked out from what writers *sent*, and both the reads and the log's
own changes are compared with that. 120,000 events load and check in under 3 s.

Some faults break what a promise assumes, and excuse exactly that: a stopped or leaping clock excuses a belief about
time (two holders, bounded staleness), never a fenced write. A lost bucket excuses the commits after the one that the recovering checkout held.

At first a full or damaged disk also excused an *offline* read that lacked the checkout's own write. Seed 202530, one
of 32,000, reached the same state with a healthy disk: a rewind was saved, and the bucket was rolled back before the
checkout had restored it. Offline reads now refuse in that state, and the excuse is gone.

Seed 13241, one of the first 100,000, starved a writer: with a window of three rounds, each of its posts was dead on
arrival, and each new id had the same window. The window now doubles each time that an id runs out. Seed 33068 was the only
other failure among those 100,000, at 67d6e99: a flipped bit that SQLite's own check passed, but every write met, made
each repair fail in the same place. A repair now replaces such a database.
Seeds 300000 to 400007 then all passed at 6ca8bf4.

## Wrong guesses

- **That random faults would find lease bugs.** With faults at random moments, 300 seeds that had both locks and the
  relevant fault caught neither the missing fence nor the deadline counted from the reply, and an error read as a free
  lease took 170. The planted bugs showed that, and no passing run could have. Faults are now aimed (as a holder sends
  a write, as a combiner fetches a post) and half of the seeds lean on one theme. The same three then took 104, 254
  and 9 such seeds.
- **That the fence is easy to test.** With direct swaps the old ETag and the holder's own look at the log hide its
  absence. It took combining, and a post that outlives its grant.
- **That reads of a half-joined checkout were covered.** The harness waited for `join` to succeed, as a good operator
  would. The plant for a failed restore went uncaught, so now a quarter of processes do not wait.
- **That a write in doubt is often still in flight when `outcome` is asked.** Its plant was caught in 1 of 569 seeds.
  A fault that stalls every swap while reads go on now aims at it.
- Some failures were the simulation's own, and it was changed, not the product: a forward leap of a watcher's clock
  does give two holders; a repair can outlast a 2 s timeout; a scan that meets damage midway rightly says "read again";
  and the tiny tuning never lets upkeep rest, so the last `verify` runs with the fleet stopped.

## Bugs found

Seeds are those of the day: what a seed does shifts with the code. `tests/lab/simulation/test_found_bugs.py` pins the
stories marked with a star.

| Seed | Bug | Kind |
|---|---|---|
| 118 * | A transaction whose queue *ticket* was in doubt raised `OutcomeUnknown` with the ticket's id. `outcome` then said "saved" for a transaction that was never sent. | lost write |
| 754 * | A rewind or import lost its reply, and the disk filled while it asked the log. It raised `DiskError`, as if nothing had been written, though it had landed. | wrong answer |
| 154 * | A write was saved but a full disk kept it from the local copy. The checkout's other processes went on answering without it. An empty file now records the debt, at one `access` call a read. | wrong answer |
| 725 | `verify --bucket` called a healthy bucket corrupt, and advised dropping its history, when collection raced both passes. | wrong answer |
| 11153 * | The same verdict and advice when reads were merely answered 403 or 404. It now lists an object before calling it lost. | wrong answer |
| 2100 * | A process read past a rewind through a sibling's poll, then posted its write under the old lineage and got a groundless `Conflict`. | wrong refusal |
| 391 * | One I/O error ended the follower for good, silently. | stuck |
| 326 * | Damage to a database that had never held a position failed every later `join`. | stuck |
| 356 * | Damage met while tidying failed the catch-up without starting a repair. | stuck |
| 9 * | Every timeout after a failed request raised `TypeError`: its message tested an `Unknown` for truth. | wrong error |
| 1461 * | An import that timed out raised `RuntimeError`, closing a generator that was still running. | wrong error |
| 1386 | Two `join --set-aside` at once: a bare `FileNotFoundError`. | wrong error |
| 2345 | A cancelled read dropped its task's error. | noise |

None was in the core of the protocol (the swap, the window, the fence, the floor). Nearly all were where two error
paths met, and about half involved the local disk.

## Asking for a cause

0.1.0 passed 100,000 seeds and still ran jobs twice after an outage, because the checker allowed any number of starts
up to `attempts`. A second start now needs a recorded trouble of that runner. With ordinary seeds nearly every runner
has one, so some seeds draw only faults that excuse nothing: an outage of the whole bucket, a slow restore, or a wrong
date. In the same way, a cancelled call used to be "unknown", which allows anything. Now one that names no write counts
as refused, and the audit settles each that it names.

The first 5,000 or so seeds with these rules found six bugs, all in code written to cure the same kinds of fault:

| Bug | Kind |
|---|---|
| A job that ended refused a neighbour's write that had borrowed its fence, and the neighbour failed. | job spent |
| An import that was cancelled as it tidied up named no write, though it was saved. | wrong answer |
| A rewind that collection overtook missed the jobs that it should have cancelled. | job outlived its rewind |
| A new runner that had heard only dates a month old ended jobs as already expired, so their ids could run again. | forgot too soon |
| Under the same dates, a machine that was minutes behind set the log's time back a month, and history was dropped. | forgot too soon |
| A combiner that kept few rounds never judged a post, so a live runner could not take its job back. | needless start |

A seventh was first put down to the simulation's short TTLs. A request that hangs outlives an outage by up to 8 s, and
a runner that started just after the outage knew nothing of it. In 12 outages each, it took a live holder's job 6 times
at a TTL of 3 s, once at 6 s, and never at 10 or 30 s. Shorter timeouts would fail slow links, so a new runner now ends no
job's lease for 11 s, and none of those 48 runs starts a job twice. That delays nothing at the default TTL.

Two failures are beyond any product:

- A write from a pool is fenced by every lease that its process has open, so cancelling one job may fail its neighbour.
  Nothing says whose write it is. Holding it until the cancelled job has ended would not do, since that job's own last
  write would then be saved. It is excused only in a process that has had a cancelled job, a lock, or a trouble.
- A machine and the bucket that are both a month ahead agree, and jobs are pruned. To a new process that is the same as
  a month having passed. No seed does both.

## The write path

Seeds put machines up to 0.2 s from the bucket, and call a commit large from as few as 9 keys, so that the bell, turns and
judging ahead are in most of them. The model works out patches, bounds, prefixes, totals and counts for itself.
Eight planted bugs there were each caught by the first seed. No seed found a write lost, repeated or misreported. One found
that damage which only a poll met was never repaired. Another found a far writer with a 2 s timeout locked out by a dead
standing combiner: the wait before a takeover was counted for each write, and each gave up first.

A plant can rot. One told its callers apart by looking six frames up the stack, and did nothing once a seventh came
between. Plants now replace the step that they mean.

The model can be wrong too. In one seed two commits deleted a key, and both were reverted, newest first. The first revert
had no need to write the key, so the model missed it and faulted the second for restoring the key. It now asks of each
later write whether its commit was reverted in time.

## Plants that few seeds caught

Any change of timing reshuffles the seeds, so a plant's test is a fresh draw at every commit. Of 30 seeds each, seven plants
were caught by none and another thirteen by under one in seven. The rarest, 3 seeds in 320, took over ten minutes, and
would have failed 6% of draws of 300.

| Option | Verdict |
|---|---|
| Remember each plant's seed | It is void after the next change. |
| More seeds and a longer timeout | Tried: the suite's last five minutes were one test, and the risk stayed. |
| A direct test for each | Those exist. They do not show that the *simulation* can see the bug. |
| Activities and faults that set the scene, and plants that fix part of the plan | Chosen. Ordinary seeds draw the new ones too. |

| Scene | Plants | Before | After |
|---|---|---|---|
| A dependency is cancelled, and retried while its dependent is delayed | stays met | 0 of 30 | 29 of 30 |
| Jobs end at one moment, and each admits another under one limit | stale count | 0 of 30 | 16 of 46 |
| A holder's own download is slow, under a job of 8 s | lease waits for the restore | 0 of 30 | 10 of 30 |
| A holder is stopped between writes for just over its TTL | seven, of fences and lost jobs | 0 to 3 of 30 | 5 to 16 of 30 |
| Polls bring old news slowly | news dated when read | 0 of 30 | 11 of 30 |
| A submission hangs on the minute | two runners submit one slot | not planted | 19 of 30 |

The weakest are now caught by about one seed in six, so 100 seeds miss one about once in 10^8 draws. A rate needs fresh
seeds: two aims that caught 5 and 6 of the 16 seeds that they were tuned on caught 2 of the next 30.

More faults seldom helped. What was missing was usually a second condition. The permit's count is checked again at the
claim, so only a completion that carries a claim can get past. An echoed ring does harm only if the combiner has
forgotten the round that decided it. A job could refuse to stop only during its first pause.

The first 1,000 seeds with these scenes found that a disk which filled as a transaction queued was reported as an outage.

A revert that expects only its first key was first caught by the 34th seed. With four machines that write many keys and
revert often, 27 of 40 fresh seeds catch it.

## A limit that chance could break

A test of leases under faults required over 15 turns in 40 pauses, in each of six seeds. One seed gave 14.

| Code | Seeds | Mean turns | Standard deviation | Seeds with 15 or fewer |
|---|---|---|---|---|
| 454bce2 | 600 | 22.1 | 3.2 | 7 |
| a028306, where it failed | 600 | 21.9 | 3.1 | 8 |

So progress had not measurably changed, and about 7% of reshuffles would fail the test. It stays as it is. Commit
fcebf56 holds a replacement that judges the mean of 30 seeds. That was taken back, since it changes a fault test's
workload and nobody else had checked it.

## What it does not cover

- Code between two awaits is atomic here, so races between processes inside SQLite or the file system are left to the
  runs on real processes. The one exception: a disk can be copied at an `fsync` and booted from.
- The S3 client, the blocking API, the command line, child processes and worker processes do not run.
- After a rollback, writers are shut out until `recover`. Without that, a checkout that is behind reuses commit
  numbers, and the checker has no model of two histories with one number.
- Fleets have 2 to 6 machines. Half of the seeds shard the inbox from two writers up, but the pacing of a real crowd
  is not tested.
- No job fails to start, since none is a process. A runner that stands aside is left to the direct tests.
- "Two holders" is checked for locks. Jobs are checked by starts, fences and results.
