# dates-03: a delay that is submitted while the bucket's date is behind is cut short

State: open

Found by: a tester, a model.

Showed: A job that is submitted while the bucket's date is behind can start that much before its `delay` ends.

Cause: `learn_time` accepts 30 s of steady dates, even if the machine and the log both say that it is later.

No fix has been made. Meanwhile: Submit no delayed job while the bucket's date is wrong.

Test: `tests/known_issues/test_open_late_finds.py`, expected to fail.
