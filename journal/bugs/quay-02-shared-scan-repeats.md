# quay-02: tasks that share an async scan each get its first record

State: fixed

Found by: a tester, a model.

Showed: Eight workers shared `aiter(db.scan())`, and the first record's `add` was saved eight times.

Cause: Each task that came during the first wait began a scan of its own.

Fix: The first scan to begin is kept.

Cost: None.

Test: `test_tasks_that_share_a_scan_get_each_record_once` in `tests/queries/test_retried_scans.py`.
