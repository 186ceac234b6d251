# walnut-01: a restore passes a lost write whose answer came during its downloads

State: fixed

Found by: its builder, a model, by reading. A tester, also a model, then showed it in virtual time.

Showed: A narrow checkout's write was decided, and the bucket was put back and regrew before the writer had fetched the answer. The checkout began to restore from a snapshot of the new history. The old answer then came, and
`put` returned. Every later read called the key absent, where it should have raised `Diverged`. The leap to a new layer after a gap did the same.

Cause: The owed round was checked only as a restore began. [twin-03](twin-03-late-answer-is-believed.md) had added a second check to appends alone.

Fix: Every restore and leap checks again, just before it switches files, if the owed round has grown and it would pass that. The rule of [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md) has since replaced that check.

Test: `test_an_answer_that_comes_while_a_restore_passes_its_round_is_checked`, in `tests/narrow/test_narrow_writes.py`.
