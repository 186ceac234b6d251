# fences-19: a holder that calls `exec` and takes a lease frees its unlabelled programs

State: open

Found by: a tester, a model.

Showed: A lost block had started a program as a C library does. After the holder's `exec`, that program's write was still
refused. Once the new program had taken a lease, it was saved. 0.2.3 saved it in both cases.

Cause: A holder's file is named by its process id and start time, which `exec` keeps. The new program's first lease replaces it.

Not tried: Taking over the old file's leases as losses. The new program would have to count them, so that
`db.forget_lost_leases()` could end them.

Test: `test_a_lost_blocks_program_stays_refused_once_its_holder_calls_exec_and_takes_a_lease` in `tests/known_issues/test_open_fences.py`.
