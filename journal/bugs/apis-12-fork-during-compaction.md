# apis-12: a child that is forked during a compaction keeps its lock

State: fixed

Found by: a tester, a model.

Showed: A program forked a long-lived worker while its checkout was being compacted. Later `sync`s exited 0, and left an
erased value in the checkout.

Cause: The worker inherited the descriptor of `tidy.lock`, and closing the parent's copy did not end the lock.

Fix: A forked child closes its copies of all exclusive locks. At first the taker only unlocked each before closing it,
which one that is killed cannot do.

Cost: None.

Test: `tests/local/test_locks.py`.
