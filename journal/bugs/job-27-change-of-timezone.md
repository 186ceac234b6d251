# job-27: a change of zone silences a frequent schedule for hours

State: fixed

Found by: the tester `field`, a model.

Showed: A schedule with `*/1` for its hour was moved from Tokyo to UTC, and its next slot was in 9 hours.

Cause: So that a daily job does not run twice, the local time of the last slot counts as past in the new zone. Only an
hour of exactly `*` was exempt.

Fix: When the zone changes, any schedule whose hour starts with `*` goes on from the instant of its last slot.

Cost: None known.

Test: `test_another_zone_does_not_silence_a_schedule_that_runs_all_day` in `tests/jobs/test_job_schedule_changes.py`.
