# A write that its caller walks away from

## The problem

Under a combiner, `put(k, "old")` was cancelled by `asyncio.timeout`, `put(k, "new")` was saved, and then `k` became
"old". The first write's post was still in the inbox, and nothing remembered it. The same order of events can follow
`OutcomeUnknown`, a `close()`, or `timeout 1 bucketlog put ...` in a script, where the next write is another process's.

Three other reports had one cause, which was that the command worked out its answer from the writes that were *waiting*
at the moment of the signal. A reset was never among them, since it had a write protocol of its own. A write whose
reply had just arrived was no longer among them. A transaction's queue ticket was, and `outcome` then called it saved.

## The options for keeping order

| Option | Cost | Why or why not |
|---|---|---|
| Put a cancellation of the old id in front of the new write, in the same post | No further request | Not built. A 0.1.0 combiner replaces the cancellation if the old post arrives second, and then passes over an old write whose attachment is not ready. It also skips a whole post whose first id is decided. |
| Give each caller a sequence number that the judge checks | A field in every proposal | Not built. A 0.1.0 combiner ignores it, and the log would have to remember every caller. |
| **Settle the old id before the new write is sent** | One GET and one round, only after an abandoned write | Chosen. It uses `outcome`, which exists, and holds under any combiner. |

The abandoned ids are empty files in the checkout, so a script's next command finds them. Looking costs one `access`
call a write. A cancelled write is also withdrawn at once, in the background, so that it does not stay open until
somebody writes again.

## A process that is killed

It can note nothing, so the note must come before the send. After `timeout -s KILL` or an OOM kill, a script's next write
could still be overwritten by the last.

| Option | Verdict |
|---|---|
| A file for each write | Not built: it makes and deletes a file for every commit. |
| One shared table of ids | Not built. It cannot tell a dead writer's from a live one's, which must not be cancelled, without byte-range locks. |
| **A locked file for each process, with a slot for each write** | Chosen. Two `pwrite`s a commit, and a listing to find free locks. |

That takes 16 µs a commit on a loaded machine, and 8 µs more for each other process that has written in the checkout and
is still open. A process's first write pays up to 0.2 ms for the file. Syncing it would put a disk flush in every commit, so a power
cut may lose it, and then only the bounds in the guarantees apply.

## A call that writes nothing

Settling began inside `commit`, so a call that read first and found nothing to do never got there. `put k 1` ended unknown,
`del --prefix k` found no key and exited 0, and then the put landed. We tried nine such pairs, on transactions, queues,
jobs and reverts, with the first write held on its way. All nine went wrong.

| Option | Verdict |
|---|---|
| Settle in every current read | No. A `get` would cancel a write, and would fail in a checkout that may no longer write. |
| Always make a commit, even an empty one | No. Idempotent submissions and resumes are common, and each would cost 2,000 checkouts a round. |
| Settle only after finding nothing to do, then plan again | It saves nothing, since a commit settles too. And a plan that raises, as "the job is running" does, would be missed. |
| **Settle before the deciding read** | Chosen. `Checkout.update` does it, as does the command's `open_to_write`. A dry run does not. |

## Naming the write

Asking the writer what is pending can never be right, since the moment matters. So each call now collects the writes
made within it, in a context variable, and whatever exception ends the call is given those that are saved or may be.
The command, the blocking API and the async API all use that. Tickets are made outside the collection.

## Wrong guesses

- We took the lost Ctrl-C at `txn`'s prompt for a swallowed exception. It is a race in CPython: the signal arrives after
  the last check for handlers and before `read` begins, or goes to another thread, and the main thread sleeps on. A
  thread that reads the wakeup descriptor now sends the main thread a harmless signal, which ends any such wait.
- We meant `outcome` to go on raising `OutcomeUnknown` when the history is gone, since that is true. But the manual
  tells programs to ask again on that error, and they would ask for ever. It is `HistoryGone` now.
