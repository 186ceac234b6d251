# kyle-06: a child that is forked while another thread writes keeps an erased value

State: fixed

Found by: the tester `kyle`, a model.

Showed: A program forked 40 idle workers while a thread committed, and then ended. After an erasure elsewhere, `sync`
exited 0 and left the value under `.bucketlog/shelves/`. It went at the first `sync` after the workers had ended.

Cause: What the fix of [apis-12](apis-12-fork-during-compaction.md) left, and no regression. A child closes only its
exclusive locks. It keeps the shared lock of `open_table_set` for tables that another thread's frames refer to.

Fix: The child closes all of its inherited locks.

Cost: A view that a child inherits keeps its files only while the parent keeps that view. Once they are gone, its reads say to open the
database again.

Test: `tests/maintenance/test_erasure_and_forks.py`.
