# dates-02: `write_ids` misses a write under two of asyncio's helpers

State: open

Found by: a tester, a model.

Showed: After a timeout, `write_ids` says that nothing was written if the write was under two helpers, as in
`gather(wait_for(...))`.

Cause: `tell_gatherers` notes a saved write only on its direct awaiter, so the ids are lost once that has ended.

No fix has been made. Meanwhile: Make the write a direct child of the `gather` or `TaskGroup`.

Test: `tests/known_issues/test_open_late_finds.py`, expected to fail.
