# fences-16: a full `/dev/shm` ends a process's leases, and fails its jobs

State: fixed

Found by: the tester of [failing safe](../failing-safe.md), a model.

Showed: Once `/dev/shm` had filled, a holder's seventh lease raised `DiskError`, though `/tmp` had room. So did the eighteenth
of one that had dropped its privileges. With both folders read-only, a runner failed a job that had never started.

Cause: The file stayed in the folder where it was first made. The runner took the error for one that the job had raised.

Fix: The file moves on to `/tmp`. A runner that can write in neither leaves its jobs to others. A lease is still refused
there: a third folder, named by a variable, would be missed by a program under `env -i`, which would then write unfenced.

Test: `test_a_holders_file_moves_on_when_its_folder_fills_or_is_closed_to_it` and
`test_a_runner_that_cannot_list_a_lease_leaves_the_job_for_another` in `tests/leases/test_unlabelled_programs.py`.
