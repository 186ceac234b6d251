# handed-07: Another lease's `LeaseLost` has a block's threads refused for good

State: open

Found by: a tester, a model.

Showed: An inner block's `LeaseLost` left the outer block, whose lease was held and released. The outer block's thread
could write no more. 0.2.0 does the same.

Cause: `Block.end` counts its lease as lost for any `LeaseLost`, whichever lease that names.

Fix: None was tried, for lack of time. It errs on the side of refusing.

Test: `tests/known_issues/test_open_handed_on_work_bugs.py`.
