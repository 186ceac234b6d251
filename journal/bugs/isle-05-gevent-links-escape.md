# isle-05: gevent's callbacks of a lost block write once the loss is forgotten

State: open

Found by: the tester `isle`, a model. 0.3.0 has it too.

Showed: A block called `gevent.spawn(work).link(save)`, and lost its lease. After `forget_lost_leases()` the greenlet was
refused, but the write of `save` was saved. So were those of `link_value`, of `Pool.apply_async`'s callback, and of a
greenlet that a `rawlink` spawned.

Cause: gevent's hub runs a link in a plain greenlet of its own, which is [labels-01](labels-01-threads-that-start-unseen.md).

Tried: Wrapping `Greenlet.link` or `SpawnedLink`, as `Future.add_done_callback` is wrapped. Both are compiled types,
which refuse a new attribute. Refusing for good all that the hub starts would also refuse every request of a gevent
server after one loss.

Test: `test_a_lost_blocks_gevent_link_stays_refused` in `tests/known_issues/test_open_label_bugs.py`.
