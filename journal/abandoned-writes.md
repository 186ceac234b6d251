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
somebody writes again. A process that is killed outright leaves no file, and the bounds in the guarantees apply to it.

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
