# Write handles

## The problem

`KeyboardInterrupt`, a cancellation or `asyncio.timeout` can end a write that is already saved. Up to 0.4.0 a program passed the exception to `write_ids`, which worked out
afterwards which writes it had cut short. An empty list meant that nothing was written, so every miss was a wrong answer, and the program made its write twice.

An exception does not say that. `gather`, `TaskGroup`, `wait_for` and `shield` drop their children's errors and results, and a second exception replaces the first. So `write_ids` followed
asyncio's private attributes, wrapped the constructor of its gatherings, and read exception tables with `dis`. Fixes caused further bugs: that of
[isle-03](bugs/isle-03-task-that-ended-before-its-gather.md) caused [oxbow-01](bugs/oxbow-01-gather-names-a-returned-write.md), and the third of
[reef-05](bugs/reef-05-nested-gatherings-name-no-writes.md) caused [oxbow-03](bugs/oxbow-03-write-slows-with-its-waiters.md). Those three were still open.

## The rule

A program names its write before it makes it: `handle = db.write()`. The handle makes one call, and after `settle` it commits nothing.

Each commit carries its handle to whoever sends it, even another thread that [takes it over](stopped-loops.md). A sender draws an id and then checks the handle.
`settle` closes the handle and then reads the ids, and has the log decide each that is in doubt. So no id that it misses is ever sent.

## Options

| Option | Why not |
|---|---|
| Keep `write_ids` for a write that is awaited directly | Its empty list would be a false answer everywhere else. |
| A block that collects the ids of all writes begun in it | It gives a list, in which an earlier write can be taken for the last. And tasks inherit the block, so it must again guess whose a write is. |
| A handle for many calls | "Saved" could then be about any of them. |
| `settle` gives the call's own result | A transaction's value and a `Job` exist only in the interrupted call. `Outcome` is what the log alone can show. |
| `settle` cancels the call's task | That is the user's task. The call instead raises `Unavailable` at its next commit. |
| `saved` as soon as any step is | A program would take half a `delete_prefix` for the whole. "Not saved" would be false too, so it raises `Unfinished`. |

A `delete_prefix` or a `revert` says whether its next commit is its last. The other calls of several steps count as done only once they have returned.
So an interrupted `cancel_many` of a single commit is `Unfinished` too, which costs its caller one needless repeat.

## What stays

Exceptions keep their notes, such as "A write may or may not be saved", and the command prints its ids from those. They are complete there, since one block is around the whole command.

## Cost

The handle took 308 lines, and replaced 552. A write that has no handle reads a context variable three times. That was not timed.
