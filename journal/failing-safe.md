# Failing safe

Which leases is a write under when nothing says whose work it is?

## The problem

Until 0.2.3, work kept its lease only if a wrapper had seen it handed on. Each way round a wrapper was a write past a lost
lease, and testers, who are models, kept finding them: a queue (loss-06), a `partial` or a C library (fences-08), a method
that was looked up early (handed-06), an orphan under `env -i` (handed-03). The answers grew to replacing code objects,
searching the heap and every module, and reading `environ` through `ctypes`. They could not end, since a queue is any
object.

## The rule

An unlabelled write, from a process or its descendants, is under every lease that the process holds, and is refused once
one is lost. Labels only narrow that. A missed wrapper now costs a refusal, with advice, and never a write.

- **In the process,** losses are numbered on each store. A context carries one number: how many it is clear of. The thread
  that leaves a lost block moves it on, but only past its own loss, so a worker that loses a lease of its own is not
  cleared of another's. A runner's caller is cleared of its jobs' losses. State stays constant however many there are.
- **Descendants** read one file for each ancestor that has held a lease. A block appends three lines to it. It has no
  deadlines, so nothing renews it, and the log judges. Deadline files are still made only for blocks that start programs.
- **A forked child** is now told as any program is. That replaced a shared page of memory and a third kind of fence.
- **`db.forget_lost_leases()`** ends the refusal. Only the program knows when its queues are empty.

## Options

| Option | Result |
|---|---|
| More wrappers | See above. Tagging a queue's items was tried for loss-06. |
| No wrappers at all | A runner's jobs would fail each other through any pool, and the work of a block that raised would be let go. So plain ones stay, set with `setattr`. |
| A deadline file and a thread for every block | A first prototype did so. A process may hold 10,000 leases, and most blocks start nothing. |
| The file in the checkout | A descendant may use another checkout, the variable would grow with each one opened, and a full disk would stop leases. It is in `/dev/shm`, or else `/tmp`. |
| Forgetting a loss after a time, or at the next lease | Neither shows that the work has stopped. |
| Labelling a thread that a block starts | It may be a shared worker that was started on first use. It is cleared only of earlier losses. |

## A program with no variables and no ancestors

handed-03 was thought to have no fix, since such a program looks like any other. That was wrong: it still inherits.

| Trace | Result |
|---|---|
| A descriptor | `subprocess` and `sudo` close it. |
| The session or process group | `setsid` drops it, and a script's unrelated steps share it. Not built. |
| A resource limit | It survives `env -i`, `setsid`, closed descriptors and adoption, and another process can read it, as a host must for a command that is handed to it. |

Linux has not enforced `RLIMIT_LOCKS` since 2.4.25. A holder sets the soft limit to a huge number with a hash of its
file's name. `sudo` may reset limits, but then it stays as an ancestor. What remains is in the
[assumptions](../docs/guarantees.md#what-is-assumed): a program that drops all three traces, one that cannot see the file,
and systems other than Linux, which have only the variable. A dead holder's file is kept until a machine has 1,000.

## After a loss is forgotten

What a lost block started must stay refused, but a program whose label had gone was known only as the holder's
([fences-18](bugs/fences-18-orphan-after-a-forgotten-loss.md)). Only the last of these was built.

| Option | Result |
|---|---|
| A limit for each block's programs | A limit is the whole process's. Setting it around `os.system` would mark other threads' programs, and setting a child's afterwards races with its `fork`. |
| The program's start time | An orphan may fork at any later time, and exit. |
| Never forgetting, for a program with no label | It would stop a daemon that is older than the block, and a pool's workers. |
| A period's number in the limit | Chosen. It costs one `setrlimit` for each block, and needs no wrapper. |

A period begins with each block and each forgetting. The file keeps the periods from a lost block's start until it was
forgotten, since its pool work may start programs after its end. They refuse a program with no label, unless both its
variable and its living ancestors lead to the holder, as a pool's worker's do. Past 200 such ranges the oldest are joined,
which only refuses more. To make room for the number, the limit holds a hash of the holder's name, so an orphan with no
other trace lists the two folders once.

## What it refuses

- Every long-lived thread of a process, after one loss, until that is forgotten. This is the real cost.
- A block's bare thread after an inner lease is lost, which handed-07 had freed. The inner block may have fed it.
- A program that a block's bare thread starts, or that starts through `from os import system`, when another lease is lost.

## What went wrong on the way

- **An unconfirmed release is a loss** (coda-02), so cancelling a task during its release would have refused the whole
  process, with no `LeaseLost` to say why. The async release is now shielded.
- **A write may now meet a release that its own caller blocks,** as when a task calls `subprocess.run` while another
  leaves a block. The write asks the log. At first it reasoned that before the deadline only the holder removes a
  grant. That needed [more](bugs/fences-13-write-that-blocks-a-jobs-end.md) for a job's end, and failed past the deadline,
  so the holder now [states the release's ids](bugs/fences-20-loop-blocked-past-a-jobs-end.md).
- **A label can be wrong, where a missing one is safe.** A `submit` that was looked up before the first lease started its
  worker with the label of whichever block came first, and another block's work then passed its lost lease. `Process.start`
  now knows a pool's worker by its target.
- **`os.putenv`.** To add a variable, the wrapper must pass a whole environment, and `os.environ` lacks what C has set.
  Without `ctypes` only a child can show it, so the wrapper runs `env -0` first.

## Cost

Medians of three alternating runs, on four cores of a busy machine, against the test store on loopback with no added latency.

| | Before | After |
|---|--:|--:|
| Finding the fences of a write, with no lease held | 10 to 16 µs | 32 to 39 µs |
| The same, with entering and leaving `db.unfenced()` | 21 to 34 µs | 32 to 47 µs |
| A block's own work, without its two commits | 32 to 50 µs | 53 to 81 µs |
| A whole `put` | 2.6 to 3.6 ms | 2.8 to 3.7 ms |
| A whole empty block | 7.6 to 9.8 ms | 6.9 to 9.0 ms |
| `subprocess.run(["true"])` in a block | 1.0 to 1.2 ms | 1.8 to 2.6 ms |

A write looks for each ancestor's file, which is its extra 20 µs. No request is added, except that a write which meets an
unrelated release is refused once by the log and sent again.
