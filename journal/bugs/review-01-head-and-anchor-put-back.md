# review-01: a `head` that is put back together with its anchor takes a write

State: open

Found by: a model, as it made [loosened tests](../loosened-tests.md#changes-between-040-and-050) strict again.

Showed: Both objects went back to before two collections, and all later segments stayed. A `put --if-absent` of a key that was taken was saved. Release 0.4.0 refused that write, if the round was over a minute old.

Cause: The spare that would show that `head` up has been collected, so only the anchor tells. The look for that spare was built for collections by 0.3.0, and [format 4](../format-4.md) deleted it.

Not fixed: The look cost a GET for each write after a quiet minute, and still let a younger round through ([loss-79](loss-79-head-from-before-a-collection.md)). A rollback of the whole store has the same effect.

Test: `test_a_head_that_is_put_back_with_its_anchor_takes_no_write`, in `tests/known_issues/test_open_spare_waits.py`.
