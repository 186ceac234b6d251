# other-08: a rewind ends a contended transaction at once

State: fixed

Found by: the `core` tester, a model. A later check by another model found that 0.2.0 had not fixed it.

Showed: It raised `Conflict` long before its timeout. The tester's case is a race, and passed on 0.2.0 by chance.

Cause: The commits that join the queue for a key, and claim the right of way, are refused if a rewind overtakes them.
Nothing caught that.

Fix: They rest on no read, so they are sent again for as long as the transaction has time.

Cost: None known.

Test: `test_rewinds_that_overtake_its_queueing_only_make_it_run_again` in `tests/api/test_long_lines.py`.
