# relief-04: in a runner that is process 1, a job that waits for all children never ends

State: open

Found by: a tester, a model.

Showed: A callable called `os.wait()` until `ChildProcessError`, in a runner that was process 1 of a PID namespace. It was still
`running` after 45 s. Outside the namespace it took 2 s.

Cause: The runner's helper, then the stand-in and now the [renewer](../renewer.md), is orphaned so that it is no child of the runner.
But process 1 adopts orphans, and whatever it starts stays its descendant.

Attempt: `wait` passes over a child that was made by a raw `clone` with no exit signal. A prototype cloned through `ctypes`, ran
the helper from that child, and `os.wait()` in process 1 saw nothing. But `exec` gives the exit signal back, so that child must stay
a copy of the runner, made behind Python's and the C library's backs. It kept every descriptor of the runner, and would keep its
locks and its memory. Having no helper would let a job that keeps the GIL start twice. Both are worse than the bug.

Limit: Process 1 is the parent of every orphan in its container, so waiting for all children is wrong there in any case. The
manual says to run an init process, or to wait for each child by its id.

Still open: Such a job still never ends. A runner that is process 1 could fork, and leave its parent to be the init
process. That was not tried. The test of this is in `tests/known_issues/test_open_endless_waits.py`.
