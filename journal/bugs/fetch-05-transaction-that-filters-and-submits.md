# fetch-05: a transaction on demand cannot both filter and submit a job

State: fixed

Found by: a tester, a model.

Showed: It failed with "This scan has already been read". Its request is built again after the job's id is fetched, and the first try had used up
the scan that counts the filter's range.

Fix: The transaction keeps the range, and each try scans it.

Test: `tests/on_demand/test_on_demand_jobs.py`.
