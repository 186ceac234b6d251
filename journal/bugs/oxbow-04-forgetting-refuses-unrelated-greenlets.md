# oxbow-04: `forget_lost_leases()` refuses unrelated plain greenlets for good

State: partly fixed

Found by: the tester `oxbow`, a model.

Showed: A plain greenlet held a lease of its own while other code lost one. It could write until `forget_lost_leases()`. Then it was
refused, also under a new lease and after making that call itself. 0.3.0 saves those writes.

Cause: labels-01's fix marks every plain greenlet, and took that guess for knowledge that the lost block had started it.

Fix: A mark refuses only what the unforgotten loss did, so nothing under a lease of the greenlet's own. A greenlet that
makes the call loses its guessed marks.

Cost: A plain greenlet or link of the lost block can write under a lease of its own, as it can before the call.

Test: `test_forgetting_a_loss_refuses_no_greenlet_that_has_its_own_lease_or_forgets_it_too` in `tests/leases/test_work_of_lost_blocks.py`.

Still open: An unrelated plain greenlet with no lease stays refused after another's call, and so does a gevent link that is running at
that moment. The test is in `tests/known_issues/test_open_label_bugs.py`.

Not chosen: Undoing labels-01's fix. That bug saves a stale write, where this one loses nothing.
