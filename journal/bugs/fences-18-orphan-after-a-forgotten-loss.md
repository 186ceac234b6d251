# fences-18: a lost block's orphan with no variables can write once the loss is forgotten

State: fixed

Found by: a tester, a model.

Showed: A block's shell started a program in the background under `env -i`, and exited. After the loss its write was refused.
After `db.forget_lost_leases()` it was saved. 0.2.3 saved it in both cases.

Cause: Its only trace is `ulimit -x`, which names the holder and not the block. So it counts as any other descendant, and
the holder has said that their work has stopped.

Fix: The limit now also gives the [period](../failing-safe.md#after-a-loss-is-forgotten) in which the program was started,
and the holder's file keeps the periods of forgotten losses. An orphan that had dropped only `BUCKETLOG_FENCES` had the same bug.

Test: `test_a_lost_blocks_orphan_with_no_variables_is_refused` in `tests/leases/test_lasting_losses.py`.
