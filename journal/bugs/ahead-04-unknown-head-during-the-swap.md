# ahead-04: a recovery misses a write on a `head` that comes and goes during its swap

State: open

Found by: a model, while it tested [ahead-02](ahead-02-write-after-a-rival-round.md).

Showed: `head` was lost, with every trace of its last rounds. After the recovery's last listing it came back, took a saved write, and was lost again. Then the recovery's swap landed.

Cause: An end mark is named for the round before it, and the recovery could not know that round.

Why it is open: It takes three faults, two of them during one request. Raising the anchor above every round before the swap would stop that write, but would also stop a healthy store whose `head` only seemed to be missing.
An older format's write that has no spare is missed in the same way, unless the bucket is versioned.

Test: `tests/known_issues/test_open_rollbacks.py`.
