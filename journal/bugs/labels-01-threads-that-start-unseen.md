# labels-01: a thread that a lost block started unseen writes once the loss is forgotten

State: open

Found by: a developer, a model, while fixing loss-87.

Showed: A block made a plain `greenlet.greenlet`, and lost its lease. The program called `forget_lost_leases()` while
the greenlet was alive, and its write was saved. The same holds for a thread that a C library starts, for a starter that
was imported by name before the first lease, and for gevent if the block itself first imports it.

Cause: Nothing tells bucketlog who started such a thread. It is refused until the loss is forgotten, and then looks like
any other thread.

Tried: loss-87 labels all that has a hook or can be wrapped. `greenlet.greenlet` is a C type, and `greenlet.settrace`
reports only switches, which need not come from the block that made the greenlet. Refusing every unlabelled thread for
good would undo `forget_lost_leases()`.

Test: `test_a_lost_blocks_plain_greenlet_stays_refused` in `tests/known_issues/test_open_label_bugs.py`.
