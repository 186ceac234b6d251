# fences-20: a write on a loop that is blocked from a job's end until its deadline waits two minutes

State: fixed

Found by: a tester, a model, as the limit of the fix for [fences-13](fences-13-write-that-blocks-a-jobs-end.md).

Showed: A task blocked an async runner's loop just after a job's last commit, for two TTLs. Its blocking `put` then raised
`LeaseLost` after 120 s. 0.2.3 saved it in 0.01 s.

Cause: Past the deadline, a grant that is gone may have been taken over. The loop could tell, but the write is blocking it.

Fix: The holder notes each id under which it closes the grant, before that is sent, and its file lists them. Once the grant is
gone, the write asks the log what became of those ids. That replaces the inference from the deadline, and its second of waiting.

Test: `test_a_write_that_has_blocked_a_runners_loop_from_a_jobs_end_until_its_deadline_is_saved` in `tests/leases/test_unlabelled_programs.py`.
