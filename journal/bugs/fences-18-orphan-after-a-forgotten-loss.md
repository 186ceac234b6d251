# fences-18: a lost block's orphan with no variables can write once the loss is forgotten

State: open

Found by: a tester, a model.

Showed: A block's shell started a program in the background under `env -i`, and exited. After the loss its write was refused.
After `db.forget_lost_leases()` it was saved. 0.2.3 saved it in both cases.

Cause: Its only trace is `ulimit -x`, which names the holder and not the block. So it counts as any other descendant, and
the holder has said that their work has stopped.

Not tried: Giving each block's programs a limit of their own.

Test: `test_a_lost_blocks_orphan_with_no_variables_stays_refused_once_the_loss_is_forgotten` in `tests/known_issues/test_open_fences.py`.
