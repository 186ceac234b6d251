# loss-58: two dates that are both ahead drop history and ended jobs

State: fixed

Found by: the `suspects` tester, a model.

Showed: With a machine's date and the bucket's both a month ahead for 6 s, history and ended jobs were dropped, and a
job's id ran twice.

Cause: `bucket/timekeeping.py` trusted two dates that agreed, even against the log's own times.

Fix: Collection and pruning age the past by `time_to_age_by`, which is at most two hours past the newest time that has
stood in the log for an hour, unless the process has itself counted an hour of the present dates. A shorter
`--keep-history` still goes by the dates, since it asks first.

Cost: In a store that has been silent, old history and jobs go an hour after it wakes, or at the next `gc`. Pruning
reads `head` once more.

Test: `test_two_dates_that_stay_ahead_drop_no_history_until_its_age_is_counted` in
`tests/maintenance/test_retention_clocks.py`, and `test_two_dates_that_stay_ahead_prune_nothing_until_its_age_is_counted`
in `tests/jobs/test_job_clocks.py`.

Limit: Two dates that stay wrong together for over an hour are believed. Every clock and the log then show just what
they would if the store had been silent for that long, so no rule can tell the two apart. It can only wait longer.

Left at first: Two dates that stay wrong for an hour drop history, expire records, and prune jobs, whose ids can then run
again. By the argument above, no fix exists.

Last fix: The argument above leaves out clocks since boot. Except at Amazon, they must now have counted the age too, and
`latest_believable` is deleted. See [Counted ages](../counted-ages.md). The tests are
`test_two_dates_that_stay_ahead_drop_no_history_until_its_age_is_counted` and
`test_two_dates_that_stay_ahead_prune_nothing_until_its_age_is_counted`.
