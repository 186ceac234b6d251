# relief-04: in a runner that is process 1, a job that waits for all children never ends

State: open

Found by: a tester, a model.

Showed: A callable called `os.wait()` until `ChildProcessError`, in a runner that was process 1 of a PID namespace. It was still
`running` after 45 s. Outside the namespace it took 2 s.

Cause: The stand-in is orphaned so that it is no child of the runner, but process 1 adopts orphans. 0.2.2 has this too, except
where `/proc` is an outer namespace's, since it started no stand-in there.

Fix: None was tried. Whatever process 1 starts stays its descendant. Giving it no stand-in would let a job that keeps the GIL
start twice in a container, which is worse.

Test: `test_a_job_can_wait_for_all_children_of_a_runner_that_is_process_1`, expected to fail.
