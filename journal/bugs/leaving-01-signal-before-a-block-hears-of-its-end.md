# leaving-01: a signal's handler can still keep a block open, through an `ExitStack` or by raising twice

State: open

Found by: a developer, a model, while fixing job-53.

Showed: A handler that raises as an `ExitStack` begins to leave a block leaves it open for as long as the stack or the
exception is kept. By reading, so does one as `async with` begins to, and a second one can cut short the repeat of an
interrupted leaving.

Cause: bucketlog's code has not yet been reached, and nothing that it can watch has been dropped.

Tried: job-53, job-54 and loss-88 cover one exception anywhere in a plain `with`. See [Leaving a
block](../leaving-a-block.md). A stack keeps `__exit__` itself, and `async with` drops `__aexit__` before it runs, so
the same watch cannot serve them.

Test: `test_a_stack_that_is_interrupted_leaves_its_block` in `tests/known_issues/test_open_label_bugs.py`.
