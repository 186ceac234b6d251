# spares-17: a held recovery leaves out a write of release 0.2.3

State: fixed

Found by: a tester, a model.

Showed: A store of format 2 lost its `head`, and this release's `recover` was held up in its swap. Meanwhile `head` was put back,
the released 0.2.3 saved a write, and `head` was lost again. The swap landed, the store went on, and `get` found no such record.

Cause: A round of format 3 says whether the next one waits for its spare. An older round says nothing, which was read as "it waits".
So the recovery trusted its [end mark](../held-recoveries.md) alone. But on Amazon S3, 0.2.3 does not wait, and never meets the mark.

Fix: Where no round states the rule, a recovery guards against both kinds of writer: it stores its notice, lists the later spares,
and then also marks the end. With the released 0.2.3 as the writer, the second `recover` now keeps the write.

Test: `tests/compatibility/test_held_recoveries_of_old_stores.py`.
