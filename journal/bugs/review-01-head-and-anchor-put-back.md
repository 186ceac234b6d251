# review-01: a `head` that is put back together with its anchor takes a write

State: fixed

Found by: a model, as it made [loosened tests](../loosened-tests.md#changes-between-040-and-050) strict again.

Showed: Both objects went back to before two collections, and all later segments stayed. A `put --if-absent` of a key that was taken was saved. Release 0.4.0 refused that write, if the round was over a minute old.

Cause: The spare that would show that `head` up has been collected, so only the anchor tells. The look for that spare was built for collections by 0.3.0, and [format 4](../format-4.md) deleted it.

Fix: The look is back. Whoever finds no spare for a round over a minute old looks for later rounds among the segments and in the trail, before it stores that spare.
Whoever builds on such a round looks for its spare again, beside the upload of its own.

Release 0.4.0 counted that second minute from the process's own last check, or from its start. Now a neighbour may have made the check, hours before. So a round is old
if its date is, or if this process first saw it that long ago.

Cost: One GET for a write after a quiet minute, which a new process now makes too. None in a busy log.

Left, as in 0.4.0: A round under a minute old still takes the write. It did in all four trials, from an open process and a new one, on a bucket like Amazon's and one like MinIO. After 61 s none did.
By reading, so does an older round if the second look is the only one and fails, or if its writer is killed between storing its own spare and stopping the store.
[loss-79](loss-79-head-from-before-a-collection.md) says what closing those would cost. They are now an [assumption](../../docs/guarantees.md#recovery), since a rollback of the whole store has the same effect.

Test: `test_a_head_that_is_put_back_with_its_anchor_takes_no_write` and `test_a_write_looks_for_the_spare_before_its_own_only_after_a_quiet_minute`, in `tests/copies/test_heads_without_spares.py`.
