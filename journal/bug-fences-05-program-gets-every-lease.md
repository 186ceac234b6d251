# fences-05: a program that is started outside any block gets every open lease

State: partly fixed

Found by: the tester of the fixes to fences, a model.

Showed: With 700 leases no program could be started, not even the `credential_process`, so all were lost. A cancelled
job had another thread's service refused for good. The fix of loss-07 caused both.

Cause: A program got every lease that its starter might be working for, and the variable outgrew Linux's limit.

Fix: It gets only its starter's own, and those of the blocks that started that thread. The look-up of credentials gets
none.

Cost: A program that is started by a worker older than the block, and fed through a queue, is not fenced. See loss-06.

Test: `test_a_program_gets_no_lease_that_another_thread_holds` in `tests/leases/test_handed_on_work.py`.

Still open: The variable still outgrows the limit inside many hundreds of nested blocks.
In `tests/known_issues/`, `test_a_program_starts_inside_many_nested_leases` is expected to fail.
