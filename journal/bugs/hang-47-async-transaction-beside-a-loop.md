# hang-47: the blocking `transact` raises `RuntimeError` inside a running loop

State: fixed

Found by: a tester, a model.

Showed: With an async function, as in a notebook.

Cause: `asyncio.run` cannot be nested.

Fix: It raises `InvalidInput`, which points to `aio`. On another thread the function could wait for ever on the caller's
blocked loop.

Cost: None.

Test: `test_a_blocking_transaction_refuses_an_async_function_inside_a_loop`.
