# Handing a command to the checkout's open process

## The problem

Every benchmark used long-lived Python processes, plain HTTP and keys in variables. A real job is a script that calls
`bucketlog`, over TLS, with a role. `bucketlog-lab bench shell` was written to see that. At c3467f6, five gets and five puts
took 5.8 s beside the bucket and 13.2 s at 200 ms, on 4.7 s of CPU. Each command imported the package, started botocore in a second
interpreter and shook hands, beside a runner that had done all three.

The roofline is ten starts of a bare Python (15 ms each on a quick core), five GETs of `head` and five swaps, on a warm
connection: 0.575 s, and ten round trips more. So 0.975 s at 40 ms, and 2.575 s at 200.

## Options

| Option | For | Against |
|---|---|---|
| Only make each command quicker | Needed anyway: see [start-up](start-up.md#roles-tls-and-distance) | Ten commands still cost 1.8 s of CPU, and the floor at 200 ms is 7.7 s |
| A fork server, given the caller's files and variables | Exact for nothing | A TLS connection cannot be forked, so that floor stays. Not built. |
| The host runs the whole command, with the caller's author, keys, clock and timeout in context variables | Takes every caller | Each setting must be threaded through a shared writer and client, and one that is forgotten is a wrong answer. Not built. |
| **The host gives a whole answer or none, and only to a caller that is just like it** | Timeouts, the job's clock, signals and errors stay in the caller, in the code that has them already | A caller with another author or other keys gets no shortcut |

A rough trial of the third had shown 6.7 to 1.1 s, so the gain was known and the question was only how to be exact.
Turning it round made it small. The host need be right only when all goes well. On any error but `Conflict`, or after a sixth of the
timeout, it hangs up, and the command runs as it always did. Fences are the one thing that it takes from the caller.

## No write twice

I first meant the caller to choose the write's id. But an id holds a window of rounds, which the caller does not know,
and the writer draws a new one when a window lapses. Asking the caller's leave for each id would have put a wait into
the writer's step, which must send with no wait after it checks the fences.

The kernel gives the same for nothing. The host puts each id in the socket before it sends, and sends only if that worked.
A caller that gives up calls `shutdown`, and then reads to the end. Under Linux a message is either queued before the
shutdown or refused after it, so a host that wakes from SIGSTOP cannot send under an id that the caller has not seen.
Other systems were not tried, which is one reason why this is for Linux alone. A signal's handler
also only calls `shutdown`, so no exception can fall between receiving an id and noting it.

The caller then settles that id as `outcome` does, and runs the handler as usual. If the write was saved, the handler's
commit is given that decision, so the output comes from the same code. `job submit` is left out for that reason: it
plans from what it reads, and would find its own job "submitted before".

## A caller that is killed

At first only the host's file under `sending` held the id, and a stopped host keeps its lock. So a caller was killed, the
script's `del --prefix` found nothing, and then the write landed. Tests showed that with the PUT held on its way, and with the host
stopped just before it sent.

| Option | Verdict |
|---|---|
| The caller notes each id that it receives | No. It may die with the id unread in its socket, and the host has sent by then. |
| The host waits for the caller to say that it has noted it | No. That is the wait in the writer's step again. |
| The host notes the id as a doubt at once | No. The checkout's other writers would cancel a living caller's write. |
| **The caller locks a file under `sending`, and the host writes the id in it** | Chosen. The [next write](abandoned-writes.md#a-process-that-is-killed) reads it like any dead process's. |

The host writes, then tests that the lock is still held, and only then may send. So whoever finds the lock free finds the id. A
send on the socket would not prove that, since a dying process loses its lock and its socket at different moments. A caller that takes
its command back lets go of the lock too, which covers its imports. One that cannot make the file does its own work.

## No new rights

Being the same user is not enough: a container with the checkout mounted may lack the network, or `~/.aws`. Each end compares the
other's ids, capabilities, seccomp state, namespaces, root, control group and security label with its own, before anything is sent.
The host also compares the AWS variables and files with those that it started with.

That was not enough, because the same settings can name a token file or an SSO login that now holds someone else. A test gave the
file a read-only identity, and the host still saved the caller's write. [The caches](start-up.md#whose-keys) had the same fault.

| Option | Verdict |
|---|---|
| Compare the tokens with those that the host started with | No. Kubernetes renews a token within hours, which would end the shortcut for good. |
| Compare the subject inside the token | No. Nothing here can verify it, and SSO's has none. |
| **Compare them with those by which the host found its present keys** | Chosen. If they differ it declines, and looks its keys up again, so only a few commands work alone. |

For a `credential_process` I first compared nearly every variable and the folder. But a program may read any file, or ask a
vault that has since been locked. The host could run it for each caller, but then a prompt would go to the wrong terminal. So a host whose
keys came from a program declined everyone, until [the caller ran it](shell-jobs.md#keys-from-a-program).

The socket is abstract. A file would have outlived a killed host, broken copies of the checkout, and met the limit of
108 bytes on its path. Its name holds the inode and date of the installed code, so two installations never meet.

## What it gained

On a shared host with a load of 20 to 40, one run of five jobs each:

| The job, at 0 / 40 / 200 ms | Seconds | CPU, the runner's included |
|---|---|---|
| c3467f6 | 7.1 / 9.0 / 14.8 | 6.0 s |
| Handed off | 1.4 / 1.9 / 3.6 | 0.54 s |

That includes the cache of roles, by which alone the same commands would have summed to about 4.1 / 5.6 / 11.5 s.
[Older figures](older-figures.md#commands-and-shell-jobs) has an idle machine's figures. What is left is nearly all Python's own start, about
35 ms of CPU a command there, and a write that goes by the combiner where the floor assumes one swap.
The near job took either about 0.9 or about 1.3 s in a run, probably by whether its runner was itself the combiner.

A quarter of that start is `import re`, in the script that pip 23 writes. Installed by pip 26, which leaves it out, the job took 0.34 s of CPU against 0.44, and
0.87 / 1.56 / 3.27 s against 0.96 / 1.70 / 3.53. A script of our own would gain that everywhere, but pip does not quote the interpreter's path in one, so it would break in a folder with a space.

It cost the eager import of `bucketlog`, since the command starts in that package. Any of its names now loads it all.
A separate top-level package would have kept that, but not helped `python -m bucketlog` or an installed script.

`scan` and `lock` are not handed off. A scan's cost is not known beforehand, and it would run on the loop of a process that
holds leases. `lock` must be its command's parent, with its terminal and its limits.

## How it was checked

Tests stop and kill the host at each of six steps, and with its PUT held before and after it lands. `chaos commands` strikes
hosts and callers at random moments, under the history checker: three runs of 90 s made 3,893 operations, with 967 strikes at a
host and 276 at a caller, and no violation. With the caller made to ignore ids, a run of 25 s found writes applied twice.

Two alarms were my own. A test's trap stopped the host again when it withdrew its id. And the scenario recorded a killed
command as refused, which the checker rightly disputed.

## Where it still differs

- A host may send on a `head` that it read up to 2.5 s ago. In an outage's first moments a write can so end unknown,
  where a new process would have failed to read, and written nothing. Reading first would cost every put a round trip.
- A stopped host keeps its address, and one whose AWS files have changed declines everyone. Commands then work alone.
