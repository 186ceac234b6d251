# fences-19: a holder that calls `exec` and takes a lease frees its unlabelled programs

State: fixed

Found by: a tester, a model.

Showed: A lost block had started a program as a C library does. After the holder's `exec`, that program's write was still
refused. Once the new program had taken a lease, it was saved. 0.2.3 saved it in both cases.

Cause: A holder's file is named by its process id and start time, which `exec` keeps. The new program's first lease replaces it.

It also numbered its losses from 1 again, so a program that was clear of an old loss passed a new one. And after an `exec`
inside a block, the new program's own writes were not fenced.

Fix: The new program reads the file, and goes on from its losses and their numbers. A lease that was still listed counts as
lost, since nothing can release it. Earlier losses refuse only descendants: `exec` has ended every thread that had their work.

Test: `test_a_lost_blocks_program_stays_refused_once_its_holder_calls_exec_and_takes_a_lease` in `tests/leases/test_lasting_losses.py`.
