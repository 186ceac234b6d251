# fences-06: `write_ids` is empty although a task has saved its write

State: open

Found by: the tester of the fixes to fences, a model.

Showed: If a timeout or a cancel comes just as a task's or a `gather`'s writes end, `write_ids` says that nothing was
written.

Cause: By reading: the awaiter gets a fresh `CancelledError` after the task has its result, and the ids are handed on
only with an exception.

No fix has been made. Meanwhile: Await the write directly, or use a `TaskGroup`.

Test: `test_a_cancel_that_comes_as_a_tasks_write_ends_names_the_write`, in `tests/known_issues/`, expected to fail.
