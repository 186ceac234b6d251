# job-26: paused schedule reapplied

State: open

Found by: the `field` tester, a model.

Showed: A paused schedule runs again if it is removed and then applied again.

Cause: `jobs/schedule_changes.py` keeps one state for both paused and removed.

No fix has been made. Meanwhile: Pause it again after the `apply`.

Test: `test_a_paused_schedule_stays_paused_through_a_release_without_it`, in `tests/known_issues/`, expected to fail.
