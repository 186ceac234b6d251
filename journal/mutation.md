# Finding checks that cannot fail

In 0.1.0, five guards could each be deleted with about 640 tests and 258 seeds still passing, and renaming a class
changed the stored format unnoticed. Coverage had shown none of this, since the tests ran those lines.

| Option | Verdict |
|---|---|
| Keep every seed that once failed | Dropped. With seven old bugs put back, five of their seeds passed: what a seed does shifts with the code. |
| More planted bugs | Kept, but they test the simulation, and only for bugs that someone thought of. |
| A general tool such as mutmut | Not tried. It also changes constants and operators, and we wanted the guards alone. |
| **`tools/mutate.py`** | Chosen. It forces one condition or operand, or removes one `raise` or check, and runs the direct tests that reach it. |

## Results

Each run gave a mutant 8 to 20 seconds of tests, without seeds or child processes, on ten cores of a busy machine. A
mutant that hung counts as caught. Later passes retried only survivors, and matched them by text, so the last column
may be a few too high.

| Code | Mutants | Missed at first | Missed now |
|---|---|---|---|
| `protocol/` | 404 | 83 | 49 |
| The write path | 394 | 203 | 172 |
| Judging ahead, large writes, the bell, swaps and the right of way | 217 | 80 | 50 |
| Collection and the trail | 101 | 33 | 29 |
| Leases, and a job's custody | 487 | 261 | 197 |

An earlier pass over the formats and collection had already added tests. The code that supervises child processes, the
local copy and the S3 client have not been mutated.

These could have given a wrong answer, and now each has a test that fails without it:

- **Writes.** Sending the fence to the log at all. Refusing a write locally only at a current head, and never while it
  is in doubt. Not judging by a copy that is behind. Reading again what a large commit had read ahead. Not taking a
  cancelled write for a saved one after a suspension. Most steps of `WriteState`.
- **Large writes.** What a prefix deletes and counts after others have written under it. A prefix beside other keys
  of its round. A log that was collected or replaced during the preparation. A claim to the right of way that has expired.
- **Reads of `head`.** Another store's head, rounds that follow another history, and a 304 for a damaged copy.
- **Leases.** Closing a grant only once its heartbeat is revoked. The whole wait after `recover`. A grant that is heard of
  too late. Not taking a cancelled grant for a committed one. A front of `head` from another log.
- **Jobs.** Not resuming another runner's attempt, a retried job, or one from before a recovery.
- **The trail.** Not believing one that a rolled-back history left.

No mutant showed a bug in the product.

## The survivors

They were sorted by reading, not by proof.

| Kind | Examples | Why there is no test |
|---|---|---|
| Pacing, the largest group | When to poll, post, combine, back off, list the inbox, queue for a key, or take a watcher's seat | Any value is safe. Benchmarks measure them. |
| Short cuts | Read-ahead, sizes checked before a slow check, a frame with no attachments | The slow way gives the same answer. |
| Tests for `None` | `write.seen`, `child.fork`, `replica.front` | They are there for the type checker, and are always true. |
| Doubled guards | `fence.check()` before a commit that checks again. Two tests that the copy is at `head`. A renewal after the deadline. | Each is backed by the other. Removing both tests of the copy fails a test. |
| Erring on the safe side | An older renewal moving the deadline back. A repair that was not needed. | They cost time or a lease, never an answer. |
| Wording | Which reason a lost lease or a failed collection gives | |

These are real gaps:

- **A large commit that 0.1.0 posts.** No direct test has a combiner judge one ahead.
- **A write's lineage,** when another process brings the copy past a rewind during the poll. No direct test reaches the
  second look. Without it the write gets a groundless `Conflict`.
- **Rare ends of a lease or a claim:** a close that meets a rewind, a claim whose outcome is unknown and whose job has
  gone, and which error a withdrawn write raises.
- **Fences in a forked child.** Their tests run in the child, which the tool's coverage does not see, so it cannot judge them.
- **Ageing history from a machine whose date is before all of it.** Neither way of forcing that branch fails a test.

## Format 2's write and poll paths

Someone who had written none of the two state machines read them, and then mutated the code around them. The first pass
gave each mutant 6 seconds of tests. The second retried survivors for 12 seconds, with the new tests but only those of
`protocol`, `writer` and `replica`. It matched them by text, on code that had moved on, so its column is a few too high.

| File | Mutants | Missed at first | After the second pass |
|---|---|---|---|
| `protocol/head.py` | 70 | 15 | 13 |
| `protocol/head_read.py` | 31 | 2 | 1 |
| `protocol/write_state.py` | 33 | 4 | 4 |
| `protocol/judge.py` | 133 | 28 | 13 |
| `writer/call/pending.py` | 57 | 29 | 23 |
| `writer/round/rounds.py` | 54 | 29 | 29 |
| `writer/inbox/mailbox.py` | 20 | 12 | 8 |
| `replica/replica.py` | 100 | 52 | 35 |
| `replica/reader.py` | 15 | 6 | 3 |
| `replica/bulletin.py` | 67 | 42 | 26 |
| All | 580 | 219 | 155 |

Six more then got tests, each seen to fail without its guard. Those that could have given a wrong answer:

- **Writes.** A large write that has not been brought up to `head` makes no round: without that, it was saved over a
  broken precondition. A post is taken back only if neither it nor its ring left. A caller's own lineage is kept.
- **Judging.** An add beside nested and separate prefixes, a put under its own commit's prefix, a key written twice,
  and a record that no copy could hold.
- **Polls.** When a 304 is asked for, and one that was not. A bucket behind a round that was saved but not applied. A
  damaged copy beside another history. Another store's forwarding address. A gap in the rounds that a process remembers.
- **News.** Another history of the same length, a date in the future, a place that the process has left, and rounds
  that were collected.

The rest are of the kinds above: most are pacing (the origin's step, waking in a crowd, sealing) and tests for `None`.
Format 1's branches and the turns of large writes have tests that the budget or the second pass left out. The gaps are
`Corrupt` met while a large write is advanced or a damaged copy is repaired, a guest that keeps its turn, a new id's
doubled window, and reading all of `head` while a burst outruns the copy.

No mutant showed a bug. Reading found seven, all of liveness, which `tests/writer/test_liveness.py` holds. The
simulation had met only one, once in 2,000 seeds, because its links have no bandwidth and its clock stands still between
two readings. That clock also passed a fix that compared two readings for equality, and so did nothing on a real one.

## Wrong guesses

- **That a survivor means no test.** The digest check survived the first pass although it has a test: 418 tests reach
  that line, and only 103 fitted the budget. Survivors are now retried against the files nearest to them. A slow
  test hides in the same way: the comparison of judging ahead with plain judging takes 10 s, and fitted no 4 s budget.
- **That a test named for a guard exercises it.** Three new ones passed without their guard. In one, the write was
  settled by a path that never returns the verdict in question. Each guard above was removed again to see its test fail.
