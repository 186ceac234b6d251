# ticks-02: the blocks' lock and the renewer's are taken in both orders

State: fixed

Found by: a model, by reading.

Showed: A block that started its first program could wait for the renewer's lock, while a thread that was starting the
renewer waited for the blocks'. No such deadlock was seen on real processes.

Cause: The block starts a thread under its lock, and every thread's start looked at whether to start a renewer.

Fix: Only the program's own threads do, which are all that it counts.

Cost: None.

Test: `test_a_block_that_starts_a_program_never_waits_for_the_renewers_lock_with_its_own` (removed in e4047415) in
`tests/leases/test_renewals_go_on.py`.
