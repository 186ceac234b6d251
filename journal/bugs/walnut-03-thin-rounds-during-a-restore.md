# walnut-03: a restore drops lost rounds that a neighbour showed during its downloads

State: fixed

Found by: a tester, a model, by reading. It was then shown in virtual time.

Showed: A narrow process was stopped with a section's reply in hand, and the bucket was put back and regrew. Its neighbour began to restore from the new history. The first then woke, and showed a record from that reply.
After the restore the checkout called that record absent, where it should have raised `Diverged`.

Cause: As in [walnut-01](walnut-01-answer-during-a-restore.md). The thin rounds were checked only as a restore or a leap began.

Fix: They are checked again just before the switch, if they have grown. The rule of [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md) has since replaced that check.

Test: `test_rounds_that_a_neighbour_shows_while_a_restore_passes_them_are_checked`, in `tests/narrow/test_narrow_writes.py`.
