# closer-01: a damaged spare makes `recover` fail for good, even with `--discard`

State: fixed

Found by: a tester, a model.

Showed: On MinIO, `head` was lost and the last spare's metadata was zeroed. Every `recover` from a checkout one round behind
exited 7. So did one that had to mark a long-closed place which took no more writes (closer-03).

Cause: Since the fix to vault-10, a recovery must first store its end mark under that spare's name, and had no way past a failure.

Fix: `--discard` does without the mark, and the error says so. Without it the recovery is still refused, since the object
may hold a saved write.

Cost: 0.2.2 needed no `--discard` there.

Test: `test_a_recovery_can_be_told_to_do_without_an_end_mark_that_cannot_be_stored` (removed in 42c14464).
