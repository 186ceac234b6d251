# oxbow-04: `forget_lost_leases()` refuses unrelated plain greenlets for good

State: fixed

Found by: the tester `oxbow`, a model.

Showed: A plain greenlet held a lease of its own while other code lost one. It could write until `forget_lost_leases()`. Then it was
refused, also under a new lease and after making that call itself. 0.3.0 saves those writes.

Cause: labels-01's fix marks every plain greenlet, and took that guess for knowledge that the lost block had started it.

Fix in 0.4.0: A mark refuses only what the unforgotten loss did, so nothing under a lease of the greenlet's own. A greenlet that
makes the call loses its guessed marks.

Cost: A plain greenlet or link of the lost block can write under a lease of its own, as it can before the call.

Left open in 0.4.0: An unrelated plain greenlet with no lease stays refused after another's call, and so does a gevent link that is running at
that moment.

Not chosen then: Undoing labels-01's fix. That bug saves a stale write, where this one loses nothing.

Fix: [A loss is never forgotten](../losses-are-never-forgotten.md), and no greenlet is marked. An unrelated one is still refused outside a lease, now by the rule
that holds for every thread. `open(fenced=False)` spares it.

Test: `test_a_plain_greenlet_writes_after_a_loss_only_under_a_lease_or_unfenced` in `tests/leases/test_work_of_lost_blocks.py`.
