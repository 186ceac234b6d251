# holm-03: release 0.3.0's `log` leaves out a later release's erasure

State: fixed

Found by: a tester, a model.

Showed: In a mixed fleet, that `log` did not list the erasure's commit.

Cause: It takes a commit with a key that it does not know, here `second-pass/uploads`, for the system's own.

Fix: Stating the second pass in a commit of its own was tried, and undone. It shifted the commit numbers after each
erasure, and a dry run no longer agreed with the real one. Five tests failed.

Closed by [format 4](../format-4.md): that release cannot open a store in which this one has made an erasure. `tests/compatibility/test_upgrade.py` shows that older releases stop.
