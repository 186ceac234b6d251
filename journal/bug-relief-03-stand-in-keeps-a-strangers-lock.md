# relief-03: a stand-in keeps the lock of a dead runner that had the same process id

State: open

Found by: a tester, a model.

Showed: Two runners had one author, and each was process 1 of its own PID namespace. One was killed while its job held a lock,
and the other's callable kept the GIL. At a TTL of 3 s, `lock --wait 50` exited 5. No two holders overlap.

Cause: The stand-in knows its runner's locks only by a grant's `holder` and `pid`. 0.2.2 does too, but started no stand-in where
`/proc` is an outer namespace's, so there this is new. Going back would let a job that keeps the GIL start twice, which is worse.

Failed attempt: Each tick listed the tokens of the runner's leases, and the stand-in kept only those locks. The dead runner's
lock then passed on. But a job that takes a lock and keeps the GIL at once may send no tick between: it lost its own lock in four
runs of six, against none of three without the change. Every grant would have to cause a tick before it is sent, from whatever
thread, or else name its runner, which changes the format.

Test: `test_a_stand_in_keeps_no_lock_of_a_dead_runner_that_had_the_same_process_id`, expected to fail.
