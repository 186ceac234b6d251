# aspen-01: a write behind one that is just being cancelled passes its line

State: fixed

Found by: the tester `aspen`, a model, on real processes. No release has it.

Showed: Of 4,376 calls under faults, two puts landed before three earlier writes of their line. The call just ahead of them was
cancelled, and an earlier one's handle had been settled.

Cause: Cancelling a task cancels its write's future at once, but the write keeps its stage until the task runs. A round that was made
in between gave that write no id, and did not ask whether it was held. The next write named its empty id, which means no link.

Fix: A write names only one that is still waiting for its result. Behind any other it is held, until that call has left the line.

Test: `test_the_order_outlasts_a_write_that_is_cancelled_just_as_a_round_is_made`, in `tests/writer/test_line.py`.
