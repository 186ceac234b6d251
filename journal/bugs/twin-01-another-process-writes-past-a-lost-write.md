# twin-01: a checkout's second process hides that the bucket has lost a write of the first

State: fixed

Found by: a tester, a model, in narrow writes that are not yet part of the product. It then showed in an ordinary checkout on a full link.

Showed: One process was answered that its write was saved, and the bucket was put back before the copy had that round. Another process then wrote. From then on the checkout called the first record absent, and never raised `Diverged`.

Cause: A checkout owes only its newest saved round, so each must descend from the last. A post named only its own process's last answer as an ancestor.

Fix: It names the round that the checkout owes, if that is newer. Only the start of that chain is on disk, so that will do for an ancestor. A post that was made before the first write was saved still names nothing of it.

Test: `test_another_process_does_not_write_past_an_answered_write_that_was_lost`, in `tests/writer/test_answers_after_a_rollback.py`.
