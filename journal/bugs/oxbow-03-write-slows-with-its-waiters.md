# oxbow-03: an async write blocks its loop if thousands of tasks await its task

State: fixed

Found by: the tester `oxbow`, a model.

Showed: With 5,000 tasks awaiting the writing task through shields, a put took 1.8 s. Before reef-05's third fix it took 9 to 18 ms.

Cause: Each call finds every future above its task, and watches each for shields. The search compared each with all before it.

Fix: The search keeps a set. These are milliseconds a put, on a busy machine. The last column is one run.

| Waiters | Before reef-05's fix | With it | Now |
|---|---|---|---|
| 1,000 | 8-14 | 67-70 | 20 |
| 1,000 with shields | 8-16 | 150-189 | 46 |
| 5,000 | 8-18 | 510-864 | 96 |
| 5,000 with shields | 9-18 | 1,721-1,846 | 327 |

Test: `test_a_write_does_not_compare_the_tasks_that_await_it_with_each_other` (removed in 00423421) in `tests/writer/test_unheard_writes.py`.

That left: The cost for each waiter. Keeping the watch for a task's life would spare all calls but its first, and has not been
tried.

Not chosen: Undoing reef-05's fix, since that bug is a wrong answer.

Last fix: `write_ids` is deleted, and a program uses a [handle](../write-handles.md). The test is
`test_a_write_takes_no_step_for_each_task_that_awaits_its_own` in `tests/api/test_handles.py`.
