# A crowded runner's commands yield to its renewals

This is no longer in use: leases [share a heartbeat](shared-heartbeats.md) instead. Its code is in commit 0f6ba7e.

## The problem

Each job that computes adds a lease to renew, and shrinks the [renewer](renewer.md)'s share of a core. [Admission](admission.md) guessed at a safe
number of jobs. It overrode `-j`, hung jobs that wait for one another, and could not give back jobs that [computed later](bugs/renewer-07-jobs-that-compute-later-start-twice.md).

## Options

The workload is admission's: 64 computing jobs on one core at a TTL of 3 s, in a CPU control group, beside busy *rivals*. A run passes if no lease lapses
and it ends within 120 s. Each figure is one run, on a shared machine with a load of 10 to 130.

| | Up to 16 rivals | 24 |
|---|---|---|
| Admission | Passed, in its own entry's runs | Passed in 116 s |
| Commands at nice 19 | Passed with 4, 8 and 16, in 33, 51 and 61 s | Leases lapsed, in both runs |
| Commands under `SCHED_IDLE` | Not run | Overran |
| Nice 19, and the runner passes on ETags twice a second | Not run | Overran |
| Also one read of `head` and one look at the runner for each turn of the loop | Not run | Two leases lapsed |
| **Also each ETag at once** (chosen) | Passed with 4 and 16, in 30 and 80 s | No job was suspended in either run. One passed in 106 s, and one overran. |
| [One heartbeat for many leases](shared-heartbeats.md) | Not built | |

*Wrong guess:* that priority had been ruled out. At nice 10, 64 commands still weigh as much as seven processes. At 19 they weigh as one.

With nice alone, leases lapsed just as the renewer took over from the runner's thread. Each then cost a refused PUT, a GET, a PUT and a read of `head`,
mostly on new connections. With 24 rivals, the shared reads took the renewer from about 75 renewals in two seconds to about 120, which is all that were due.
The two were not measured apart.

## The rule

With `n` slots, the renewer needs `n` renewals in a third of the TTL, and an equal share is `cores / n`. Commands' weight is lowered by the ratio of the two,
at 16 ms for a renewal that takes one. All of a runner's commands get the same, since a process cannot raise its priority again, and later jobs would starve beside earlier ones.

Outside a control group Linux may share the cores by session, and nice then counts only within one. Lowering the keeper's session would make it late to freeze
its command. Giving the command [a session of its own](priority-of-sessions.patch) to lower was built, and is not in use. Without privileges, a machine
may lower only ten sessions a second. And outside a group the workload then overran with 8 rivals, where nice alone passed with 16, in 102 s.

## What it costs, and where it breaks

- Such commands yield to other programs too, even while most slots are empty. That is why a run with 24 rivals can overrun.
- A lease that such a command takes for itself is renewed at the command's priority.
- Nice ends at 19, where 68 commands weigh as much as one process. Enough other programs can starve any holder.
- It does nothing for [threads of the holder's own](bugs/renewer-08-busy-threads-on-a-crowded-machine.md).
