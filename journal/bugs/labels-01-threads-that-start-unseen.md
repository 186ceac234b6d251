# labels-01: a thread that a lost block started unseen writes once the loss is forgotten

State: fixed

Found by: a developer, a model, while fixing loss-87.

Showed: A block made a plain `greenlet.greenlet`, and lost its lease. The program called `forget_lost_leases()` while
the greenlet was alive, and its write was saved. The same holds for a thread that a C library starts, for a starter that
was imported by name before the first lease, and for gevent if the block itself first imports it.

Cause: Nothing tells bucketlog who started such a thread. It is refused until the loss is forgotten, and then looks like
any other thread.

Tried: loss-87 labels all that has a hook or can be wrapped. `greenlet.greenlet` is a C type, and `greenlet.settrace`
reports only switches, which need not come from the block that made the greenlet. Refusing every unlabelled thread for
good would undo `forget_lost_leases()`.

Fix in 0.4.0: `forget_lost_leases()` searches the heap, if `greenlet` is loaded and a lease was lost. Each plain greenlet that exists
then counts as the lost block's, unless it made that call or left the block. So do all of gevent's, if gevent was loaded
after the block began.

Cost: One pass over the heap for each loss that is forgotten. An older plain greenlet is refused too, which is
[oxbow-04](oxbow-04-forgetting-refuses-unrelated-greenlets.md).

Left open in 0.4.0: A thread that C starts, a greenlet of another subclass such as eventlet's, and a plain greenlet that is made after
the call or takes a lease of its own.

A fix may exist for those. On Linux, a thread that the block starts is new in `/proc/self/task`, and inherits its creator's timer slack. A tester
told it from an older C thread in both ways. Neither has been tried in the product, and nothing has been tried for subclasses of `greenlet`.

One case cannot be observed: a callback that is queued to an older C worker looks the same whether the block or an unrelated thread
queued it. The manual says to drop such work before the call.

Not chosen then: Refusing every such thread that exists at the call. Those include the request threads of uWSGI and mod_wsgi, and
all of eventlet's workers, so one lost lease would stop those programs until they restart.

Fix: [A loss is never forgotten](../losses-are-never-forgotten.md), so no thread has to be found. The search of the heap is gone.

Test: `test_a_lost_blocks_thread_or_callback_of_any_kind_is_refused` in `tests/leases/test_work_of_lost_blocks.py`.
