# owed-04: a blocking write from a coroutine makes an async import or rewind fail

State: fixed

Found by: a tester, a model. It came with 0.2.1.

Showed: While the swap of `await db.import_file(...)` was on its way, another coroutine made a blocking `put` in the same
checkout. The import, which nobody had interrupted, raised `Unavailable`.

Cause: A blocking write cancels the ids that its blocked loop has sent. An ordinary write is then sent again, but an
import, a rewind or a move's turn was tried only once.

Fix: They are sent again too, under a new id, which later writes leave alone. The log has cancelled the first id, so only
one can land. One whose task is cancelled, or whose id `write_ids` has given out, is not sent again.

Cost: None known. As after any lost race, the reset comes after the blocking write, so a rewind undoes it.

Test: `test_a_reset_that_a_blocking_write_cancels_is_sent_again_unless_it_was_interrupted`, in
`tests/writer/test_interruptions.py`.
