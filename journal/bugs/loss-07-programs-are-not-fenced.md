# loss-07: a program that a block or a callable starts is not fenced

State: fixed

Found by: the suspects tester, a model.

Showed: A paused holder's child overwrote the next holder's record, and a callable's child saved after `job cancel`.

Cause: Only `lock` and `work` told their commands of the lease.

Fix: A block's lease is passed on in `BUCKETLOG_FENCES`, and the block keeps a deadline file from its first program on.
The first fix wrapped `Popen` and `os.system`, and missed `os.posix_spawn` and `os.spawn*`. Now `leases/fencing/programs.py`
replaces the built-in functions that all of them end in. fences-08 has what is left of those.

Cost: One thread and two small files for a block that starts a program. The files of one that ends badly stay for 30
days. It relies on the private `subprocess._fork_exec`. A holder that replaces itself by `os.exec*` hands nothing on,
since its block is gone.

Test: `test_a_program_that_a_cancelled_job_spawns_directly_saves_nothing` and
`test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`.
