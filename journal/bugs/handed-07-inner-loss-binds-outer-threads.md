# handed-07: Another lease's `LeaseLost` has a block's threads refused for good

State: fixed

Found by: a tester, a model.

Showed: An inner block's `LeaseLost` left the outer block, whose lease was held and released. The outer block's thread
could write no more. 0.2.0 does the same.

Cause: `Block.end` counts its lease as lost for any `LeaseLost`, whichever lease that names.

Fix: Such a block lets its threads go once the log has confirmed its own release, or its job's end. The error may be
this lease's, from a write that heard before the holder, so a release that fails lets nothing go.

Cost: A write of such a thread may wait for the release, as after any other exception.

Test: `thread_around_an_inner_loss`, `thread_of_a_job_around_an_inner_loss` and `loss_whose_release_is_not_confirmed` in
`tests/leases/test_wrapped_library.py`.
