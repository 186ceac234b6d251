# fences-14: sandboxes that start together share one holder's file

State: fixed

Found by: the tester of [failing safe](../failing-safe.md), a model.

Showed: Of six programs started together under `unshare --pid`, five had one name. With a shared `/dev/shm`, each would
replace the others' list of leases, so a program could pass its parent's lost lease, or be refused for a stranger's.

Cause: The name was the process id and the start time, in hundredths of a second. Each sandbox counts ids from 1.

Fix: The name includes a hash of the PID namespace.

Test: `test_processes_that_start_together_in_pid_namespaces_of_their_own_have_different_names` in `tests/leases/test_unlabelled_programs.py`.
