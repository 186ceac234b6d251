# review-04: a young `head` that is put back with its anchor takes a write

State: open

Found by: a model. It is what [review-01](review-01-head-and-anchor-put-back.md) left, and 0.4.0 has it.

Showed: Within a minute of its round, the history was erased, and `head` and the anchor were both put back. A `put --if-absent` of a key that was taken was saved.

Cause: The erasure deleted the spare that would show that `head` up. Only the anchor then tells, or a listing, which is made only for a round over a minute old.
By reading, an older round takes the write too if its one look fails, or if its writer is killed between storing its own spare and stopping the store.

Why it is open: It takes a rollback of two objects, and a rollback of the whole store has the same effect, which nothing in the bucket can show. [loss-79](loss-79-head-from-before-a-collection.md) has what a listing for every round costs.

Test: `tests/known_issues/test_open_rollbacks.py`.
