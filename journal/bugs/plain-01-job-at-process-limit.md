# plain-01: a job that uses all its processes is frozen for ever

State: fixed

Found by: a tester, a model.

Showed: Under `ulimit -u 64`, a job that ran `xargs -P 0` was frozen one TTL after its start, and stayed so under a lease
that was renewed. Under `lock` it was killed with exit 6.

Cause: The thread that passes renewals to the command's keeper was started only at the first change, and a failure to
start it was ignored. Frozen processes never exit, so no thread could start later either.

Fix: That thread starts before the command. If it cannot, the command is not started, and a job is left to others.

Cost: A thread for each command, however brief.

Test: `test_a_command_that_uses_up_the_limit_of_processes_is_not_frozen` and the one after it, in
`tests/jobs/test_job_children.py`.
