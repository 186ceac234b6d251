# kyle-01: a recovery lowers the anchor, and ends without a saved write

State: fixed

Found by: a tester, a model.

Showed: During a recovery's upload, `head` was put back, took a write, was collected and was lost again. `recover`
exited 0 without that write. The fix of holm-08 caused this.

Cause: Before its swap, the recovery raised the anchor under a new home's id. So any anchor counted as left over, and
was replaced by a lower round.

Fix: Before its swap, a recovery stores an anchor only where there is none. Taking the id earlier was not built: the
store's own home is older than any such id.

Cost: None.

Test: `tests/copies/test_heads_without_spares.py`.
