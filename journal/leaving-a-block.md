# Leaving a block when a signal's handler raises

Task queues enforce time limits with a signal whose handler raises, and the worker lives on. If that struck as a block
ended, the lease was renewed for ever (job-53), or the thread stayed fenced (job-54) or unfenced (loss-88).

Python runs a handler as a function begins, as a built-in one returns, and at the end of a loop's body.

| Option | Result |
|---|---|
| Block signals while leaving | Not built. Another thread can take the signal, and the handler still runs. The call that blocks them can be struck too. |
| Make leaving repeatable, and repeat it after an interruption | Needed, but not enough. A handler can run as `__exit__` begins, before any `try`. |
| Rely on the generator's being closed when it is dropped | It is dropped only with the exception, which a task queue keeps. So the `except` clause runs unfenced. |
| Watch the `with` statement's own reference to `__exit__` | Chosen, with the second. No traceback holds that object, so a weak reference's callback runs as the statement is left, in the same thread and context. |

The test raises at each of those calls and returns in turn, from a profile function, and keeps every exception. At first
it also raised as an exception was thrown into a generator. CPython then ends the generator without running its
`finally`, which no signal can cause.

A second handler that raises while the first one's leaving is being repeated can still cut it short. An `ExitStack` or an
`async with` that is struck before it calls the block leaves it open until the exception is dropped.
