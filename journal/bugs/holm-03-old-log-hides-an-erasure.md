# holm-03: release 0.3.0's `log` leaves out a later release's erasure

State: open

Found by: a tester, a model.

Showed: In a mixed fleet, that `log` did not list the erasure's commit.

Cause: It takes a commit with a key that it does not know, here `second-pass/uploads`, for the system's own.

Fix: Stating the second pass in a commit of its own was tried, and undone. It shifted the commit numbers after each
erasure, and a dry run no longer agreed with the real one. Five tests failed.

Test: `tests/known_issues/test_open_mixed_logs.py`.
