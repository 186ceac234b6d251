# apis-12: a child that is forked during a compaction keeps its lock

State: partly fixed

Found by: a tester, a model.

Showed: A program forked a long-lived worker while its checkout was being compacted. Later `sync`s exited 0, and left an
erased value in the checkout.

Cause: The worker inherited the descriptor of `tidy.lock`, and closing the parent's copy did not end the lock.

Fix: The process that took an exclusive lock unlocks it before closing it. If that process is killed instead, the worker
still holds it.

Cost: None.

Test: `tests/local/test_locks.py`.

Still open: The child of a killed parent holds `tidy.lock`, so erased values stay in that checkout until the child ends.
Closing the lock in the child at a fork was not tried. The test of this is in
`tests/known_issues/test_open_endless_waits.py`.
