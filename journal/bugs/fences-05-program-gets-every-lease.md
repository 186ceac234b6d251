# fences-05: a program that is started outside any block gets every open lease

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: With 700 leases no program could be started, not even the `credential_process`, so all were lost. A cancelled
job had another thread's service refused for good. The fix of loss-07 caused both.

Cause: A program got every lease that its starter might be working for, and the variable outgrew Linux's limit.

Fix: It gets only its starter's own, and those of the blocks that started that thread. The look-up of credentials gets
none. A value of over 100 kB goes into a file, which the variable names.

Cost: A program that is started by a worker older than the block, and fed through a queue, is not fenced. See loss-06.
The files of long values are not removed, and 0.2.0 takes such a variable for a lost lease.

Test: `test_a_program_gets_no_lease_that_another_thread_holds` (removed in 529f6446) and
`test_a_program_starts_inside_many_nested_leases_and_is_fenced` in `tests/leases/test_handed_on_work.py`.
