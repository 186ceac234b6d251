# Containing and freezing a command's processes

The bucket fences a job's writes, but only its own machine can stop its other effects. The rules are in
[docs/leases.md](../docs/leases.md#commands-under-a-lease), and [why jobs are frozen](jobs-through-an-outage.md) has its
own entry. This is about how to hold on to every process of a job, without privileges, when the runner may be stopped
or dead.

Figures are from one 32-core Linux virtual machine that was busy with other work, at load averages of 40 to 270. They
come from throwaway scripts around `run_child` and the fixtures of `tests/supervisor/test_frozen_commands.py`.

## What 0.1.0 did, and how it failed

A stopped parent runs no timers, so one watchdog process served all of a runner's commands. It was fed deadlines through
a pipe, whose closing told it that the parent had died, and it signalled each command's process group.

- A group is easy to leave by accident. coreutils `timeout` makes its own, and one such step acted 107 times beside the
  job's next attempt.
- With runner and watchdog both killed, nothing ended the job.
- The command started as a shell that waited on a pipe, so a missing program gave 127, just like a job's own failure.
  One runner without the script failed 27 of 30 jobs.
- The parent waited with `os.waitid`, which Python on macOS lacks before 3.13.

## Options

Only the last two were built. The others were judged from their documentation.

| Option | Holds | Why not |
|---|---|---|
| A cgroup for each job | Everything, and it has a freezer | It needs a delegated, writable cgroup v2 tree, which cron, most containers and macOS do not give. The other way would still be needed, and would be the less tested. |
| A PID namespace | Everything, and it dies with its first process | Unprivileged, it needs a user namespace, which container runtimes and some distributions forbid. The job would see other ids, and setuid programs would fail. |
| `ptrace` | Everything | It shuts out debuggers, and slows every signal. |
| `PR_SET_PDEATHSIG` | The direct child, on death only | It covers neither grandchildren nor a stopped parent. |
| The runner as a subreaper | Every descendant | An orphan does not say which job it came from, and a library must not reap its host program's children. |
| A process group (0.1.0) | What stays in it | See above. |
| A subreaper for each command (chosen) | Every descendant | It costs a process, and reads of `/proc`. |

The watchdog now gives each command to a *keeper*, which it forks, since that is far cheaper than starting Python.
Whatever the command starts stays among the keeper's descendants, and the keeper reports the exit status only when none
is left.

## What a keeper costs

The first keeper listed all of `/proc` at its start and once a second, and served one command. *Wrong guess:* that this
did not matter against a job of three minutes. It does for a backlog of trivial commands, and it grew with the machine.

| Running `/bin/true`, median of 300 | About 470 processes on the machine | About 2,400 | An idle keeper's share of a core |
|---|---|---|---|
| Bare | 0.9 ms | 1.0 ms | |
| Under 0.1.0 | 2.3 to 2.7 ms | 4.1 ms | |
| Listing `/proc` | 8.2 to 10.2 ms | 14.1 ms | 0.3%, and 0.8% among 2,400 |
| Reading `/proc/PID/task/TID/children` | not run | 8.2 ms | 0.08% |
| Also reusing keepers (chosen) | 4.3 to 8.0 ms, in four runs; their median was 5.0 | not run | 0.08% |

A list of children can skip one while another is reaped. That is harmless, since freezing looks until nothing changes,
and killing until `waitpid` finds no child. A kernel that has no such lists gets the `ps` of macOS.

Each fork of Python costs 1.5 to 2.5 ms, so a keeper that is sure that its command left nothing now waits for another.
One fork remains, for the process that waits before it becomes the command. `posix_spawn` would save 1.4 ms, but `lock`
must hand over the terminal before the command starts, so there would be two ways to start one.

## Starting

A holder that is stopped just after starting a command must not leave it unwatched. So the keeper forks a process that
waits, and lets it become the command only once it has a deadline with time left. A failed `exec` comes back through a
pipe that a successful one closes, which tells "could not start" from a command's own 126 or 127. `#!/usr/bin/env NAME`
needs a look of its own, because `env` does start.

A command that got SIGTERM may exit 0, and the renewal may then succeed after all. So once a keeper has reached the time
of SIGTERM, it says so and takes no later deadline, and the lease counts as lost.

## Freezing

SIGSTOP cannot be caught, but it reaches one process or group at a time, and the order matters.

- The keeper looks again until a pass stops nobody new, since a process can fork between the look and the signal.
- Parents are stopped first, or a shell would see its child stop and go on without it.
- Children are killed first, because the kernel sends SIGHUP and SIGCONT to a stopped group whose parent dies.
- Anyone can send SIGCONT, so the keeper checks every 50 ms. A process that someone else had stopped stays so at a thaw.
- What lies under a nested `lock` is left to that lock's keeper. Otherwise a thaw would wake a command whose own lease
  had gone to another holder meanwhile.

The freeze begins 0.1 s before the deadline, which is itself 0.25 s or more before the TTL ends. Four loops that kept
starting steps under `timeout` were frozen 25 times in each of three runs, among about 2,500 processes. The last step
acted a median of 17 to 36 ms after the order was given, and at worst 147 ms after.

*What failed:* deadlines first went to the keeper from the holder's event loop. A blocked loop would then freeze a job whose
lease was being renewed perfectly well. Each command's deadlines now have a thread.

## When the keeper is killed too

Then only the kernel is left to act. Closing one end of a pipe signals the owner of the other, and Linux lets both the
owner and the signal be chosen. So the keeper holds a pipe for each process group, with SIGKILL as its signal.

It can do that only for groups that it has seen, and it looks once a second, or more often while the command is young.
Holder, watchdog and keeper were killed together at set times after a new `timeout` step began:

| The step's age | Survived |
|---|---|
| Just started | 4 of 4 |
| 0.5 s | 2 of 4 |
| 1.2 s | 0 of 4 |

Looking more often would shrink that window in proportion to its cost, and never close it. The kernel can close it only
with a namespace, with `ptrace`, or with a seccomp filter on `setpgid` and `setsid`, which would stop `sudo` from working.

So something must outlive the keeper. Beside each one sleeps a shell, the *sentinel*, which reads a pipe from it. It is
no Python, no ancestor of the command and in a session of its own, so whatever kills by name, by parent or by group
spares it. If the pipe closes during a command, it becomes a Python that kills whatever bears the command's mark. The
mark is in the environment, and also in `RLIMIT_LOCKS`, which is inherited, does nothing, and outlasts `env -i`.

The keeper also holds a lock on a file that is named after the mark. If even the sentinel was killed, the checkout's next
command finds that file unlocked and does the same. Under systemd the unit's cgroup ends everything at once.

## Without /proc

macOS has no subreaper, no `/proc` and no choice of that signal. The first version signalled only the process group
there, which left the fault with `timeout` in place. `libproc` would be fast, but on Linux it could be tested only
against our own idea of its structures. `ps` takes the same options on both systems, so the real one serves as a
stand-in. An orphan counts as the command's if it was seen before, or is in its group or session.

*Wrong guess:* that `ps` could simply replace the reading of `/proc`. Among 2,400 processes, steps acted a median of
312 ms after the order to freeze, and up to 693 ms, which is more than the margin of a 3 s TTL. The command's own group
is now stopped before `ps` runs. Steps outside it still wait for `ps`: at worst 258 ms in a run that ended among 490
processes, and 671 ms among 2,700. The default TTL leaves 1.3 s. A further fault lay in the thaw:
when `ps` failed, those steps stayed frozen for good. The last listing now stands in.

## Whose clock a deadline is on

Deadlines pass between processes as seconds since boot, labelled with the boot id. Two time namespaces share that id but
not the clock, so one that was ahead took a live lease at once. The label now includes the namespace's offset. An offset
of zero adds nothing, so that 0.1.0 reads the same label.

`ProcSubset=pid` hides the boot id. Two names for one boot only cost requests, while one name for two boots is unsafe.
So the stand-in is random, and is shared only through a mounted `/dev/shm`, which no boot outlives.

Some virtual machines stop the boot clock while their host sleeps. A deadline therefore also carries the wall clock's
distance from the boot clock, and keeper and children bring it forward by however much that distance has grown.

## Which processes belong to a command

| | Linux | macOS |
|---|---|---|
| Its processes | Every descendant, even after `timeout`, `setsid` or a double fork | Its process group, a job's session, and every descendant that `ps` has shown. The keeper looks at least once a second, so it can miss a daemon that detaches faster. |
| If the keeper is killed | They are all killed, by the kernel or by a sleeping `sh` that waits beside the keeper. | The holder kills the command's process group. |
| If the holder is killed with it | The same. | The command runs on. |

That shell knows them by `BUCKETLOG_MARKS` and by the values of `ulimit -x` and `-m`, limits that Linux does not enforce. If it is
killed too, the holder or the checkout's next command does its work.

To leave a service running, have a service manager start it. The keeper cannot signal work that was handed to another
daemon or user, as by `docker run` or `sudo`, and it cannot act while the whole machine is frozen. Fenced writes are
still refused then. To guard other effects, pass the generation on.

Under `lock` the command has the terminal, so Ctrl-C and Ctrl-Z go to it. A suspended `lock` does not renew. A `lock`
inside a job is frozen with it, and its command wakes only if its own lease still holds.

Whatever a command writes through bucketlog is fenced by this lease and every enclosing one. A write to another store
only has to be sent before the deadline. The variable `BUCKETLOG_FENCES` names a file in `.bucketlog/leases/` that holds
the deadline. If that file is unreadable, or comes from another boot or time namespace, the lease counts as lost. So a
container that inherits the variable must also see the file, and share the holder's clock.
A runner that is started under a lease, or by a job, is fenced too: once that ends it claims nothing and saves no result.
