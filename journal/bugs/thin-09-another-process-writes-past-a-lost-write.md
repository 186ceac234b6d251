# thin-09: a narrow checkout's second process hides that the bucket has lost a write of the first

State: fixed

Found by: a tester, a model, by reading.

Showed: One process saved a write, and the bucket was put back before the checkout had shown it. Another process, whose polls were failing, then wrote. From then on the checkout called the first record absent, and never raised `Diverged`.

Cause: A checkout owes only its newest saved round, so each must descend from the last. A post named only its own process's last answer as an ancestor.

Fix: In a checkout that has been narrow, it names the round that the checkout owes. Only the start of that chain is on disk, so that will do for an ancestor.

Test: `test_another_process_does_not_write_past_a_saved_write_that_the_bucket_has_lost`, in `tests/narrow/test_narrow_writes.py`.
