# gap-02: a checkout that read a rival round is told that it has later commits

State: fixed

Found by: a tester, a model, in the record of [`head` being put back under load](../promise-check-0.5.0.md#losing-head-under-load).

Showed: "It is at commit 628, and a recover went on from commit 628 without its later commits." It had diverged, but by another commit 628.

Cause: The message assumed that a copy which is not the fork's is ahead of it.

Fix: If it is not ahead, it is told that the bucket has a different history up to its commit.

Test: `test_a_copy_with_a_rival_of_a_recoverys_last_commit_is_not_said_to_have_later_ones` in `tests/protocol/test_protocol_guards.py`.
