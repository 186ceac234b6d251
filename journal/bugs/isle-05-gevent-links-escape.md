# isle-05: gevent's callbacks of a lost block write once the loss is forgotten

State: fixed

Found by: the tester `isle`, a model. 0.3.0 has it too.

Showed: A block called `gevent.spawn(work).link(save)`, and lost its lease. After `forget_lost_leases()` the greenlet was
refused, but the write of `save` was saved. So were those of `link_value`, of `Pool.apply_async`'s callback, and of a
greenlet that a `rawlink` spawned.

Cause: gevent's hub runs a link in a plain greenlet of its own, which is [labels-01](labels-01-threads-that-start-unseen.md).

Tried: Wrapping `Greenlet.link` or `SpawnedLink`, as `Future.add_done_callback` is wrapped. Both are compiled types,
which refuse a new attribute. Refusing for good all that the hub starts would also refuse every request of a gevent
server after one loss.

Fix in 0.4.0: When a loss is forgotten, a link that is running is marked as any plain greenlet is. Those that still wait on a
greenlet of the lost block are wrapped, so that they are marked as they run, along with what they spawn.

Cost: An unrelated link that is running at that moment is refused.

Left open in 0.4.0: A link that the block adds to something that it did not spawn, and that runs only after the call. Nothing records who
added a link. Marking all that wait would refuse for good each worker that a supervisor's link starts again.

Fix: [A loss is never forgotten](../losses-are-never-forgotten.md), so a link is refused whoever added it. The wrapping of links is gone.

Test: `test_a_lost_blocks_thread_or_callback_of_any_kind_is_refused` in `tests/leases/test_work_of_lost_blocks.py`.
