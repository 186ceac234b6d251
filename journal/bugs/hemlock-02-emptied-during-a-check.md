# hemlock-02: a write on a `head` that was put back is saved, if the prefix is emptied during its check

State: open

Found by: the model of confirmation. A tester, a model, then showed it in virtual time.

Showed: A `put --if-absent` was saved, and `head` was put back. A second of the same key swapped `head` and read the anchor. Every object was then deleted, its spare landed, and it was called saved too.

Cause: The first write's spare would have shown the second up. A missing anchor tells of such a deletion, but a read of it counts for 2 s. A collection waits for longer than that, and a deletion by hand does not.

Why it is open: It takes two faults, the second within those 2 s. Only a read of the anchor after the spare would close it, which adds a round trip to every round. It is akin to [review-04](review-04-young-head-and-anchor-put-back.md).

Test: `tests/known_issues/test_open_rollbacks.py`.
