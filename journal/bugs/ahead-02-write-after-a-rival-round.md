# ahead-02: a recovery loses a write that follows a rival round

State: fixed

Found by: a model, which reproduced what [ahead-01](ahead-01-rival-of-a-round-without-a-spare.md)'s fix had left.

Showed: After a rollback the bucket held rounds that the checkout lacked. They held no commit, or the user had agreed at the prompt to discard just those. While the recovery ran, their `head` took a saved write,
and was lost or put back. The recovery reported success. So did one in an older format whose checkout was ahead of the spares.

Cause: Only the checkout's own last round got an end mark, and ahead-01's fence and listing were skipped whenever a commit was left out, and in older formats.

Fix: Unless `--discard` covers everything, each rival round that could have a successor gets an end mark before the swap, and the segments are always listed again. See [the rules of recovery](../rules-of-recovery.md).

Test: `tests/copies/test_recoveries_ahead_of_spares.py`.
