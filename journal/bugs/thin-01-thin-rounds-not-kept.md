# thin-01: a narrow checkout's newest records are deleted, though the bucket may have lost them

State: fixed

Found by: a tester, a model, by reading.

Showed: `join --fetch-only`, the first step of a recovery, deleted the thin rounds, which may be the last copy of a channel's commits. A checkout too old to compare with the log said that its records were kept, and the kept copy stood at commit 88 where it had shown 117.

Cause: A kept copy was a clone of the copy alone, and `--fetch-only` made none.

Fix: A kept copy shows all that its checkout showed. `--fetch-only` makes one before it goes back.

Test: `test_thin_rounds_that_the_bucket_may_have_lost_are_kept_when_its_copy_is_replaced`, in `tests/narrow/test_thin_rounds.py`.
