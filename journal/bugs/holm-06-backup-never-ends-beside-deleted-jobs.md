# holm-06: `backup` and `move` do not end while jobs keep being deleted

State: fixed

Found by: a tester, a model.

Showed: With three jobs a second deleted, and a slow listing of `output/`, a backup had not ended after 240 s.

Cause: The fix of gale-02 began again with the whole listing, with no limit.

Fix: A move does not begin again. A backup does so three times at most, and lists only the new attempts.

Cost: gale-02 was only narrowed, until its later fix.

Test: `test_a_backup_ends_though_jobs_keep_being_deleted`, in `tests/copies/test_job_output.py`.
