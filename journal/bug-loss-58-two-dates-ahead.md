# loss-58: two dates ahead

State: open

Found by: the `suspects` tester, a model.

Showed: If a machine's date and the bucket's are both far ahead, history and ended jobs are dropped early, so a job's id
can run twice.

Cause: `bucket/timekeeping.py` trusts two dates that agree, even against the log's own times.

No fix has been made. Meanwhile: Stop bucketlog on machines whose date is wrong.

Test: `test_two_dates_that_are_a_month_ahead_drop_no_history`, in `tests/known_issues/`, expected to fail.
