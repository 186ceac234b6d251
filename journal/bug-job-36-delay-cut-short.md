# job-36: delay cut short

State: open

Found by: the `jobs` tester, a model.

Showed: A job can start up to a second before its delay ends.

Cause: `jobs/submit.py` counts from the earliest time that the bucket's date allows, and that date has no fractions.

No fix has been made. Meanwhile: Add a second.

Test: `test_a_delay_is_never_cut_short`, in `tests/known_issues/`, expected to fail.
