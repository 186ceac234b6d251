# hang-36: a scan on demand finds its database closed

State: fixed

Found by: a tester, a model.

Showed: The manual's `bucketlog.open().scan(...)` failed with "This database is closed".

Cause: A database closes once nothing refers to it, and its views did not.

Fix: A view of a checkout on demand refers to whatever keeps the database open, and its scans refer to the view.

Cost: None.

Test: `test_a_view_or_scan_on_demand_keeps_its_database_open` in `tests/queries/test_retried_scans.py`.
