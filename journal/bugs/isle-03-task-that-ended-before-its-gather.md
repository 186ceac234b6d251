# isle-03: `write_ids` misses a write whose task ended before it was gathered

State: open

Found by: a tester, a model.

Showed: Four `add`s were started as tasks, and were saved. A later `gather` of them timed out, and `write_ids` was
empty.

Cause: A saved write is told only to those who await its task as it ends.

Tried: Keeping the ids on the task was considered. A cancelled `gather`'s exception does not lead to its children, so
only overriding the task's own methods would find them.

Test: In `tests/known_issues/test_open_unheard_writes.py`.
