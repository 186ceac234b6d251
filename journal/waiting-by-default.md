# Waiting for spares by default

**Problem.** A store on Amazon S3 did not [wait for spares](waiting-for-spares.md), for the sake of speed. So under the default settings a lost `head`
lost a saved write (loss-64), and one that was put back gave two live places (loss-65) or two holders of one lease (loss-66).

Now every store waits. `off` is an explicit choice, which says what it risks, and is refused unless the server is known to be exact.

## Stores that 0.3.0 made

| Option | Verdict |
|---|---|
| The first round of this release turns the wait on | Only where the server is not known to be exact. The setting changes with no commit that says so. |
| Each `upgrade` turns it on | No. A deployment that runs `upgrade` every time would undo a choice. |
| A field of the index says that `off` was chosen | No. A writer of 0.3.0 would drop it. |
| **A system record says so, and `upgrade` turns the wait on without one** | Chosen. An `off` under 0.3.0 counts as no choice, since that release advised it. |

That left a `head` from before the `upgrade` free to take writes. So now [any round turns it on](bugs/buoy-02-head-from-before-the-wait.md) without that record.

## What it costs

These are from the simulated bucket at S3's latency. Each test keeps its old limit with the wait off, and has a twin for the default.

| | Limit with no wait | With the wait |
|---|---|---|
| Requests for a new process's first write | 4 | 5 |
| Requests for each of 200 writers at once | 15 | 28 |
| A lone writer's commits in a second | Over 10 | 8 |
| The slowest of sixteen far writers of large commits | 6 s | 6.6 s |
| A far write past a combiner that has stopped | 2 s | 2.9 s |

The last takes four more trips: it looks for the dead combiner's spare, stores it, reads `head` again, and stores its own.

## What the fault tests showed

- Slow reads stopped writes ([spares-18](bugs/spares-18-slow-reads-stop-writes.md)).
- A writer gave a hung carrier eight rounds, which now took twice as long. It gives four.
- With a fifth of polls throttled, commits showed after 1.30 s at p99, against a limit of 1.25. That had passed by luck: 5 of 12 seeds missed it
  with no wait, and 4 with it. The share of failures was taken over 25 polls, in which a fifth can look like an overload. Over 50 polls,
  1 of those 12 seeds misses it. A real overload is now noticed, and forgotten, half as fast. A third quick retry changed nothing.
