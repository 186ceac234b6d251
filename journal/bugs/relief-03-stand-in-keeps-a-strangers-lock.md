# relief-03: a stand-in keeps the lock of a dead runner that had the same process id

State: fixed

Found by: a tester, a model.

Showed: Two runners had one author, and each was process 1 of its own PID namespace. One was killed while its job held a lock,
and the other's callable kept the GIL. At a TTL of 3 s, `lock --wait 50` exited 5. No two holders overlap.

Cause: The stand-in knew its runner's locks only by a grant's `holder` and `pid`.

Failed attempt: Listing the runner's leases in each tick. A job that took a lock and kept the GIL at once sent no tick between, and
lost its own lock in four runs of six.

Fix: The [renewer](../renewer.md) that replaces it is told of each lease before its grant is sent.

Test: `test_a_renewer_keeps_no_lock_of_a_dead_runner_that_had_the_same_process_id`, in `tests/cli/test_cli_renewer.py`.
