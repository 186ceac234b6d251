# holm-03: release 0.3.0's `log` leaves out a later release's erasure

State: open

Found by: a tester, a model.

Showed: In a mixed fleet, that `log` did not list the erasure's commit.

Cause: It takes a commit with a key that it does not know, here `second-pass/uploads`, for the system's own.

Fix: None was tried. The second pass could be stated in a commit of its own.

Test: none, since it needs that release's program.
