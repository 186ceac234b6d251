# rows-04: a paused combiner lands an abandoned write after 16 minutes

State: open

Found by: a model, by reading the manual. A test then showed it.

Showed: A combiner was paused for 17 minutes between building a round and sending it, in a quiet log. A dead writer's
post then landed.

Cause: A post's expiry is checked before the round is built, and not as its swap leaves.

Fix: Nothing was tried. `SendGuard.may_send` could check it, as it does a lease.

Test: `tests/known_issues/test_open_write_order.py`.
