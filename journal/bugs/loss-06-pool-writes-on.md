# loss-06: a pool writes on after its block's lease is lost

State: fixed

Found by: the jobs tester, a model.

Showed: A holder was paused past its TTL. `LeaseLost` ended its block, and its pool overwrote 26 of the next holder's 30
records.

Cause: A write from another thread borrowed the fences of the blocks that were open at that moment, and by then none
was.

Fix: Work keeps the leases that it started under. From its first lease on, a process wraps the standard library's pools,
`Thread.start` and ways to start a process (`leases/fencing/handing_on.py`). Keeping every lost block in force was rejected,
since it would refuse unrelated work for ever. So a worker that was running before the block, and is fed through a
queue, is still fenced only while the block is open.

Cost: bucketlog patches the standard library. Work that a block hands to a pool is refused after that block raises, and
a thread that it started is refused for good once its lease is lost.

Test: `test_work_that_outlasts_a_block_whose_lease_was_lost_saves_nothing` in `tests/leases/test_handed_on_work.py`.

Left open in 0.2.3: A worker that began before a lease's block, and is fed through a queue, can still write after the lease is
lost.

Failed attempt: A queue that tagged each item with its sender's blocks, and fenced whoever took it, did refuse this
write. It also refused a thread that had only taken a report from the block, and then made a write of its own. The two
programs make the same calls in the same order, so no rule can refuse one and save the other. Nor can a list or a
`SimpleQueue` be wrapped.

Fixed in 0.3.0: [Fences now fail safe](../failing-safe.md). A lost lease refuses every unlabelled write of its process and that process's
descendants, until `db.forget_lost_leases()`. Of the two programs that make the same calls, both are refused.
`test_a_worker_that_is_fed_through_a_queue_saves_nothing_once_the_lease_is_lost` is in `tests/leases/test_lost_leases.py`.
