# loss-87: a greenlet of a lost block writes once the loss is forgotten

State: fixed

Found by: a tester, a model.

Showed: Under gevent, a block spawned a greenlet and lost its lease. After `forget_lost_leases()`, the greenlet
overwrote the next holder's record.

Cause: Only a `threading.Thread` was labelled with the blocks that started it.

Fix: gevent's greenlets are labelled through its spawn callback, and `gevent.spawn_raw`, gevent's thread pool and
`_thread` are wrapped. What has no hook is still open, as labels-01.

Cost: None.

Test: `test_a_lost_blocks_thread_of_any_kind_stays_refused_once_the_loss_is_forgotten` (removed in 9e775924) in
`tests/leases/test_work_of_lost_blocks.py`.
