# seal-01: `recover --discard` passes a late write when its end mark is throttled

State: fixed

Found by: a tester, a model.

Showed: The mark's PUT got 503s for a whole timeout. The recovery went on, and a write whose spare had landed meanwhile was
called saved, and was missing.

Cause: The fix to closer-01 did without the mark, and without any look at its name.

Fix: It then lists that name, and refuses if a round has it.

Limit: With `--discard` and no mark, a spare that lands after that look, or that cannot be read then, is still left out:
[coda-01](coda-01-write-saved-after-a-discard.md).

Test: `test_a_recovery_that_does_without_its_end_mark_still_looks_for_a_late_write` (removed in 42c14464).
