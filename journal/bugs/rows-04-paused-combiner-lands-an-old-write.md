# rows-04: a paused combiner lands an abandoned write after 16 minutes

State: fixed

Found by: a model, by reading the manual. A test then showed it.

Showed: A combiner was paused for 17 minutes between building a round and sending it, in a quiet log. A dead writer's
post then landed.

Cause: A post's expiry is checked before the round is built, and not as its swap leaves.

Fix: Once the swap is signed, it leaves only if no waiting post has expired, and its round is younger than a post's
lifetime. That covers the process's own abandoned writes too.

Cost: None known.

Test: `test_a_combiner_that_was_paused_lands_no_write_that_has_expired` in `tests/writer/test_late_landings.py`.
