# handed-04: After `break` out of an async generator with a lease, the caller cannot write

State: partly fixed

Found by: a tester, a model.

Showed: With no fault, every later write and lease of the caller raised `LeaseLost`. 0.2.0 does the same.

Cause: asyncio closes the generator in a new task, so the block was taken out of a copy of the caller's context.

Fix: The context that entered such a block leaves it at its next write or lease after the generator was closed. A task
that the caller starts before that still copies the block and is refused, since it cannot be told from a task of the
block, which must be. A write that races with the release can be refused too.

Cost: None known.

Test: `caller_of_a_dropped_generator` and `task_of_a_dropped_generator` in `tests/leases/test_wrapped_library.py`. What
remains is in `tests/known_issues/test_open_handed_on_work_bugs.py`.

A later tester, a model, found that the caller's own first write is refused too if nothing is awaited before it
(closing-03).
