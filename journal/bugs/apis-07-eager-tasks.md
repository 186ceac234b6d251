# apis-07: calls fail on a loop that starts tasks eagerly

State: fixed

Found by: a tester, a model.

Showed: Under `asyncio.eager_task_factory`, `aio.join`, `aio.init` and reads with `follow=False` raised `TypeError`.

Cause: The poller, like the other state machines, relies on a new task not running until its starter awaits.

Fix: Their tasks begin by `start_lazily`, past any task factory. Chaos `mixed` passes with every loop eager, on Python
3.13.16. On 3.13.0 no connection can be made on such a loop, since an assertion fails in the dial, which uses Python's
`staggered_race`.

Cost: None.

Test: `test_everything_works_on_a_loop_that_starts_tasks_eagerly`, in `tests/api/test_unusual_programs.py`.

Second fix: The dial races its addresses itself, so the test passes on Python 3.13.0 too.
