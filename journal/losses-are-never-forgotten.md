# A loss is never forgotten

## The problem

[Failing safe](failing-safe.md) refused a process's unlabelled writes after a lost lease, until the program called `forget_lost_leases()`.
That call promised that the lost block's work had stopped, which few programs can know. So bucketlog kept refusing whatever it could trace to the block, and guessed at the rest.
It also let the thread that left the block go on without the call. Each guess was wrong somewhere. In the first three rows, a script paused a holder past its TTL and saw the next holder's record overwritten.

| What escaped, or was wrongly refused | Bug |
|---|---|
| A thread that a C library started in the block | [labels-01](bugs/labels-01-threads-that-start-unseen.md) |
| A callback that the block linked to a greenlet | [isle-05](bugs/isle-05-gevent-links-escape.md) |
| A callback that the block gave to `sched`, run later by the block's own thread, with no call to forget | |
| An unrelated greenlet, which a search of the heap had marked | [oxbow-04](bugs/oxbow-04-forgetting-refuses-unrelated-greenlets.md) |
| An older program in a sandbox, which could not see the holder's file | [oxbow-06](bugs/oxbow-06-older-sandboxed-program-escapes.md) |

The third shows that no better tracing would do. That callback and the program's next line run on one thread, in one context.

## The options

| Option | Result |
|---|---|
| Trace more, by `/proc/self/task` or timer slack | Not built. It cannot see the third row. |
| Never forget, and drop the labels of pools and programs too | In a trial, one cancelled job failed 6 of 6 later jobs that used either. |
| Never forget, and keep the labels | Chosen. |

Gone with forgetting: the search for greenlets, the wrapping of gevent's links, the numbered periods in the resource limit and in the holder's file, the clearing of a block's or a runner's caller,
and the emptying of a dead holder's file. The limit and the file have a new range and a new name, so that 0.4.0 and this release do not misread each other's.

The cost is that code after a lost block needs `db.unfenced()`. A server can use `open(fenced=False)`, and a job's threads `job.put`.

One trade remains. A bare thread that a later block starts is clear of earlier losses, or a loss would fail every later job that uses a thread. If it drains a queue that the lost block filled,
that work is saved under the later block's lease, just as if that block had drained the queue itself.

## What a lasting loss made urgent

**An unanswered release counted as a loss.** In the trial, 2 s of 503s refused a program's writes for good. So did a signal whose handler raised during a release.
Such a block now stays undecided, and the log settles it: the lease was held unless the log shows a break. Nothing else ends a grant ahead of its deadline, and the block ended before that.
A task of the holder asks, and so does any write that is waiting, in any process, even after the holder has exited. A break that came after the block's end cannot be told from an earlier one, and counts as a loss.
A job is still settled only by its own last commit, since otherwise it runs again.

**A loss was numbered when its block ended.** A cancelled job's thread may run on for hours. Until then every later job's bare threads were refused, and afterwards too, since the loss was newer than they were.
It is now numbered as soon as the lease has ended for good. The first version of that let a program escape: one that the lost block started afterwards got no deadline file, so only the log judged it, and on another store nothing did.
An existing test caught it. Such a label now says that it is lost.

**Lost leases stayed in memory** for as long as nobody closed their grants: 200 of 200 in a simulation of breaks with no watcher. The newest 50 heartbeats are now kept, and 53 leases remained.
The losses themselves are one entry for each store. A real process that lost 1,000, 2,000 and 3,000 leases had 53, 54 and 55 MB resident, the same 48,900 objects, and a file of under 7 kB.

## The cost of a write with no lease

Every write looked for its leases in blocks, variables and each ancestor's file. A process that has none now checks only that no such file has appeared, from a list of paths that it keeps.
It must still look, since an ancestor may take its first lease at any time.

| The search for one write's leases, with five ancestors | Python calls | Time |
|---|---|---|
| 0.4.0 | 160 | 95 µs |
| Now | 9 | 31 µs |

Calls were counted with `sys.setprofile`. Each time is one run of 5,000 searches on a busy machine. Six of the nine calls read two variables, and most of the time is twelve calls of `access`.
