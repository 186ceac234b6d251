# thin-05: a narrow checkout's repair hides that the bucket has lost commits that it showed

State: fixed

Found by: a tester, a model, by reading.

Showed: After a rollback, with one bit changed in its state or in its thin rounds, a narrow checkout repaired itself and called a record absent that it had shown. A wide one raises `Diverged`.

Cause: A repair looked for the furthest position in a damaged state file, but not in that of the thin rounds.

Fix: It looks in both.

Test: `test_a_repair_does_not_hide_that_the_bucket_has_lost_its_thin_rounds`, in `tests/narrow/test_thin_rounds.py`.
