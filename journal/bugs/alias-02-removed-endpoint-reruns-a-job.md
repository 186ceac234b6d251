# alias-02: removing an endpoint starts a running job again

State: fixed

Found by: a tester of the list of endpoints, a model, on MinIO, before any release had the fault.

Showed: A job's runner reached the server under a name that was then removed. The job ran to its end, its completion was
refused, and another runner ran it again.

Cause: `endpoints --remove` did not look at the leases, as a `move` to another server does.

Fix: The round that would remove a name is refused while a job's lease is open, unless it is forced. A grant does not say
which endpoint its holder uses, so any job counts.

Test: `test_a_name_is_removed_while_a_job_runs_only_by_force`, in `tests/copies/test_endpoints.py`.
