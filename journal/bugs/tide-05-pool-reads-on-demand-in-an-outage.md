# tide-05: on demand, an outage fails a job that reads from a thread pool

State: fixed

Found by: the tester `tide`, a model.

Showed: A callable ran `pool.map(db.get, keys)` through an outage of 45 s, got `Unavailable` after 30 s, and failed.

Cause: From reading: a blocking read fetches through `Fetching.wait_for`, which does not take `borrowed_clock()`.

Fix: That fetch runs on the borrowed clock.

Test: `test_an_outage_fails_no_job_whose_pool_reads_on_demand` in `tests/on_demand/test_on_demand_jobs.py`.
