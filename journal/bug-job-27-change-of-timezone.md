# job-27: change of timezone

State: open

Found by: the `field` tester, a model.

Showed: Changing `timezone` can silence a schedule for hours if its hour is a step, such as `*/1`.

Cause: `jobs/cron.py` carries the last slot's local time into the new zone, unless the hour is exactly `*`.

No fix has been made. Meanwhile: Check `schedule list` after the change.

Test: `test_a_change_of_timezone_does_not_silence_a_frequent_schedule`, in `tests/known_issues/`, expected to fail.
