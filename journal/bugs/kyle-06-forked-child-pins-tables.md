# kyle-06: a child that is forked while another thread writes keeps an erased value

State: open

Found by: the tester `kyle`, a model.

Showed: A program forked 40 idle workers while a thread committed, and then ended. After an erasure elsewhere, `sync`
exited 0 and left the value under `.bucketlog/shelves/`. It went at the first `sync` after the workers had ended.

Cause: What the fix of [apis-12](apis-12-fork-during-compaction.md) left, and no regression. A child closes only its
exclusive locks. It keeps the shared lock of `open_table_set` for tables that another thread's frames refer to.

Fix: None was tried. The child could close those descriptors too.

Test: In `tests/known_issues/test_open_forks.py`.
