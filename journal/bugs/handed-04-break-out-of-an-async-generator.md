# handed-04: After `break` out of an async generator with a lease, the caller cannot write

State: no fix can exist for what remains

Found by: a tester, a model.

Showed: With no fault, every later write and lease of the caller raised `LeaseLost`. 0.2.0 does the same.

Cause: asyncio closes the generator in a new task, so the block was taken out of a copy of the caller's context.

Fix: The context that entered such a block leaves it at its next write or lease after the generator was closed. A task
that the caller starts before that still copies the block and is refused, since it cannot be told from a task of the
block, which must be. A write that races with the release can be refused too.

Cost: None known.

Test: `caller_of_a_dropped_generator` and `task_of_a_dropped_generator` in `tests/leases/test_wrapped_library.py`.

A later tester, a model, found that the caller's own first write is refused too if nothing is awaited before it
(closing-03).

In 0.3.0: The caller's task and the block's are made from the same context by the same call, and the block's must be
refused. So this is in the [manual](../../docs/leases.md#the-end-of-a-block), and
`test_a_task_that_starts_after_a_break_out_of_a_generator_writes_only_if_that_was_closed` in
`tests/leases/test_lost_leases.py` requires it.
