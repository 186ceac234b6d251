# tide-05: on demand, an outage fails a job that reads from a thread pool

State: open

Found by: the tester `tide`, a model.

Showed: A callable ran `pool.map(db.get, keys)` through an outage of 45 s, got `Unavailable` after 30 s, and failed.

Cause: From reading: a blocking read fetches through `Fetching.wait_for`, which does not take `borrowed_clock()`.

Fix: None was tried. Run that fetch on the borrowed clock.

Test: `tests/known_issues/test_open_job_terms.py`.
