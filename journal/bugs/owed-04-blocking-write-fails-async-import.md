# owed-04: a blocking write from a coroutine makes an async import or rewind fail

State: fixed

Found by: a tester, a model. It came with 0.2.1.

Showed: While the swap of `await db.import_file(...)` was on its way, another coroutine made a blocking `put` in the same
checkout. The import, which nobody had interrupted, raised `Unavailable`. Nothing of it was written.

Cause: A blocking write cancels the ids that its blocked loop has sent. An ordinary write is then sent again, but an
import, a rewind or a move's turn is tried only once.

Tried: Sending those again too. That caused twice-02, which is worse, and was undone. Sending them again only if the loop
was blocked, not stopped, still undid a write from a signal's handler, or from a clean-up coroutine after Ctrl-C.

Fix: An import or a rewind is sent again if its loop [has not stopped since the call began](../stopped-loops.md). Ctrl-C
stops it, whichever place the later write came from. A move's turn is no longer cancelled.

Test: `test_a_blocking_write_on_its_loop_does_not_fail_a_reset`, in `tests/writer/test_stopped_loops.py`.
