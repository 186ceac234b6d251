# Two costs of a shell job

`bucketlog-lab bench shell --only job` runs five gets and five puts beside a runner, which [does their work](hand-off.md).
It showed two costs far above the floor of 0.575 s and ten round trips. At 200 ms the job took 4.5 s, since each put
first waited for a read. With keys from a `credential_process` it took 3.4 s beside the bucket, since the runner
declined every command.

## The read before each write

A caller that takes a write back from its host must not send it past a rewind that came after the call
([clients-06](bugs/clients-06-handed-write-passes-a-rewind.md)), nor be refused for one that came before
([ci-02](bugs/ci-02-conflict-with-an-earlier-rewind.md)). It inferred the lineage from the write's id, so the host had to
be current before it drew one.

| Option | Verdict |
|---|---|
| No read, and the caller takes whatever lineage it finds | No. That is clients-06. |
| Read only once the write is slow | Not built. It saves a GET, but a rewind could pass unseen meanwhile. |
| **Send both at once, and tell the caller the lineage when the read ends** | Chosen. |

The write never waits for the read. If it was sent on an old lineage, the writer tries once more, as for any write of an
open process. A caller that was told nothing takes the lineage that it finds. It did so before too, since a host whose
read had not ended had sent nothing.

## Keys from a program

| Option | Verdict |
|---|---|
| Cache its keys, like a role's | No. A program may go by any file, or by a vault that has been locked since, so no digest says when they are out of date. People also choose one to keep keys off the machine. |
| The host signs with the caller's keys | Not built. Its writer sends many callers' writes in one request. |
| **The caller runs the program, and the host serves it if the keys are its own** | Chosen. Nothing is stored, and each command still runs the program once. |

The host names the program, so that the caller need not import a parser for the AWS files. The caller starts it with
`posix_spawn`, and sends its output over the socket that already carries its variables. If the keys differ, or the program
fails or takes over 5 s, the command does its own work, and goes on from that same run. So nobody is prompted twice.

**It gains nothing** if the program makes new keys on each run, or is behind a role. The benchmark's program is `cat`. A
real one's time comes on top, ten times.

## What each gained

Each figure is a run's median in seconds, of 7 jobs with a role and of 5 otherwise. Each pair of trees differs by that
change alone. They ran in turn on four cores of a shared host, whose load was 60 to 180.

| | Near | 40 ms | 200 ms | CPU, near |
|---|---|---|---|---|
| A role, before | 1.05, 1.38, 1.10 | 2.03, 2.03, 1.99 | 4.56, 4.50, 4.60 | 0.39 to 0.46 |
| With the read overlapped | 1.24, 0.94, 1.30 | 1.64, 1.52, 1.68 | 3.48, 3.51, 3.51 | 0.39 to 0.42 |
| The same two at the `harsh` profile, once each | 1.55; 1.03 | 2.06; 1.92 | 4.63; 3.59 | |
| A `credential_process`, with the read overlapped | 3.29, 3.41, 3.42 | 3.98, 3.95, 3.94 | 9.01, 9.00, 8.91 | 2.22 to 2.47 |
| And handed off | 1.41, 1.06, 1.23 | 1.87, 1.79, 1.71 | 3.59, 3.53, 3.36 | 0.44 to 0.49 |

Near the bucket the read should be worth 0.13 s, which is less than the runs differ by. So no gain is shown there.

## What is left

The targets were 0.9 s near, 3.3 s at 200 ms, and 1.0 s near with a program. **All three are missed, by 0.2 to 0.35 s.**

- In a quiet store the near job took 0.86 s, in one run. Beside other writers, a put probably goes by another process's
  combiner in most runs, which costs a post, the bell and a look on top of the swap. The runner could claim the role for a
  series of writes. That was not tried: every runner with a shell job would do the same.
- Against a store with no latency, a get takes 28 ms and a put 33. Python takes 12 of them, pip's `import re` 6.5 and our
  imports 1. The host's profile of the other 8 to 13 ms is flat. Its largest piece that could be cached is the parser, at an
  eighth, or about 15 ms a job, so that was left.

## Each command against its floor

The benchmark's floor has each put swap `head` itself. Beside other writers it [must post](two-machines.md): a ring, the combiner's read of the bell, its swap
and a look, with half a gap before each read. That is about 195 ms at the profile's medians, or 60 if the runner happens to be the combiner.

These are means of 35 commands in ms, from one run each of `bench shell --only job --repeats 7` at 70ed7343, with a clock read between the commands.
They ran on three AMD EPYC cores of a host with a load of 50 to 75.

| | `get` | `put` | The job's median |
|---|---|---|---|
| Near, beside other writers | 68 | 199 | 1.31 s |
| Near, with `--quiet-store` | 69 | 118 | 0.91 s |
| The same, at `--profile none` | 47 | 62 | 0.55 s |
| At 200 ms, beside other writers | 294 | 399 | 3.46 s |

By that arithmetic, a job whose puts are all posted takes 1.1 s near and 3.1 s at 200 ms **with no CPU at all**. So 0.9 s is out of this protocol's reach beside
another machine's combiner. Reaching 3.3 s would leave 20 ms for each command, which Python and pip's script nearly use up.
A second profile of the host was as flat as the first, and nothing was changed.
