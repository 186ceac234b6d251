# patience-01: a read that shared a fetch shared its timeout, which could fail a job

State: fixed

Found by: the simulation, in seed 181 with checkouts on demand, at a437988b.

Showed: A job's write raised `Unavailable` after 1.4 s of a 10 s timeout, and the job failed.

Cause: It needed a piece that an older read of its process was fetching. That read's patience ran out, and it handed its error to all who waited.

Fix: Those with time left fetch for themselves. Only findings, such as a missing object, are shared.

Test: `test_a_read_that_shares_an_older_reads_fetch_does_not_share_its_timeout`, in `tests/on_demand/test_on_demand_reads.py`.
