# Writes on an event loop that stops or is blocked

## The problem

An async write runs on its caller's loop. Ctrl-C ends `run_until_complete` without telling any task, and a blocking call
from a coroutine or a signal handler holds the loop still. Either way the program can make a later write while an earlier
one stands half sent.

The later write cancelled the earlier one's id, and nobody knew whether to send that again. Sent again, an interrupted put
landed on top (twice-05), and an interrupted rewind undid the later write (twice-02). Not sent again, an import that nobody
had interrupted failed (owed-04), as did a background put that a graceful shutdown was waiting for. Each patch guessed
whether there had been an interruption, and moved the fault.

## The options

| Option | Why or why not |
|---|---|
| Run the protocol on bucketlog's own thread for both APIs, with one queue of writes | Not built: see below. |
| Refuse every write that a later one has passed | Safe, but a program that runs its loop in spells would lose most async writes. |
| Send it again if its keys differ from the later write's | A rewind touches every key, and the promise is about order, not keys. |
| **The later write finishes the earlier commit first** | Chosen. Both programs are served, so nothing need be known of the interruption. |
| **What cannot be finished goes on only in the run of the loop that it began in** | Chosen for a reset, which only its own database can build, and for a call that has no commit yet. |

We set out to build the engine thread, and gave it up on paper.

- It does not close the bugs by itself. A rewind that Ctrl-C left in its preparation would now run on, with no loop to
  stop it. So the later write would have to wait minutes for the very thing that was interrupted, or the rewind must be
  held and then refused, which is the last row above.
- It deletes less than we hoped. A cancellation still takes turns of the caller's loop to pass a `TaskGroup`, and
  `write_ids` under `gather` still needs to know who awaits whom. A strict queue would replace the turns, but then a write
  that begins while another is posted waits a whole round more.
- Every commit and every batch of a feed would cross threads. One crossing and back took 118 to 126 µs of CPU on this
  machine, with nothing else in the process. That is a third of a gathered commit.

## How it works

Each call of the API that writes is listed with the *run* of the loop that it began in. Every `run_forever` installs a new
hook for async generators, in asyncio and in uvloop, so the identity of `sys.get_asyncgen_hooks().firstiter` tells runs
apart. Under `nest_asyncio` the frame of `run_until_complete` does (loops-08). A call that is still in its run was not passed
by Ctrl-C.

A commit has one sender at a time, and a list of those that it has had. Whoever takes it over first settles each earlier
sender's id, and sends the request only if none was saved. A sender that has been replaced can draw no id, and what it
concludes is dropped. The caller's task takes the commit back in the same way, should the other be interrupted. The list
grows by `dict.setdefault`, since a lock would deadlock a signal handler.

*Wrong guess:* that only a blocking write could be the later one. `run_until_complete(db.put(...))` in the `except` block
passed the first write too. A write now waits for the calls from its own loop's earlier runs.

## What it costs

Five alternating runs of one process against the test store with no latency, on four cores of a busy machine. Each cell is
the median, with the range.

| | 0.2.3 | Now |
|---|---|---|
| A lone commit: CPU | 3.4 ms (2.6 to 3.6) | 3.8 ms (3.2 to 4.8) |
| A lone commit: latency | 5.7 ms (4.3 to 6.4) | 6.1 ms (5.6 to 9.9) |
| 1,000 gathered: CPU for each | 362 µs (259 to 366) | 408 µs (399 to 475) |
| 1,000 gathered: time for all | 363 ms (254 to 385) | 416 ms (392 to 471) |
| A commit and its change from `watch`: CPU | 3.8 ms (3.1 to 4.2) | 4.1 ms (3.6 to 5.0) |
| `get`: CPU | 11.7 µs (8.7 to 12.1) | 11.2 µs (10.8 to 12.2) |

Nothing was added to reading or following. The first version cost a gathered commit 83 µs more. Breaking a cycle of
references, and waiting out the cancellation's turns without waking the whole stack, won back about half of that.

A blocking write beside a commit that stands still takes up to two rounds more, one to cancel the id and one to send it.

## A random stress

A tester, a model, ran seeded programs that mixed both APIs, up to three threads, asyncio and uvloop loops in spells,
cancellations, signal handlers, broken leases and faulty replies, on Python 3.11 and 3.14. It checked each result against the
log, and found loops-01 to loops-05. No commit landed twice, and none that was refused landed.

Its profile showed no single cost in the ordering of a gathered commit. The largest are the six callbacks that wait out a
cancellation, and the five coroutines of the sequencer. Skipping the listing of an absent folder of doubts saved 3 µs, and
was left out.

## Limits

- A program that stops its loop during a transaction's function, a job's submission or an import, and writes to the same
  checkout from elsewhere before it runs the loop again, makes the same calls as one that was interrupted. That call is
  refused.
- A program that runs its loop a turn at a time, as some GUIs do, has calls from different turns wait for one another, unless
  they are plain commits ([loops-06](bugs/loops-06-stepped-loop-shares-no-rounds.md)). A long import that such a write has waited for until its timeout is withdrawn.
- Once a loop runs again, its old calls are running. A write from another thread is then concurrent with them.
- Under `run_until_complete`, Python raises `KeyboardInterrupt` in whatever code the loop is running. If that is asyncio's
  own, a task may never wake. If it is the database's own, its writes may raise `Unavailable` until it is opened again.
  `asyncio.run` cancels its task instead.
- If the database that has taken a commit over is closed, that commit ends `Unavailable` or unknown.
