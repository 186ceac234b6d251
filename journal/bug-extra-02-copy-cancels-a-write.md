# extra-02: copy cancels a write

State: open

Found by: the project's own review.

Showed: A copy of a checkout that was made during a write can cancel that write, which fails its job.

Cause: The copy has the note of the write under way but not its lock, so `writer/doubts.py` takes the writer for dead
and withdraws the write.

No fix has been made. Meanwhile: Copy checkouts only while they are idle.

Test: `test_a_copy_of_a_checkout_does_not_cancel_the_write_that_the_original_is_making`, in `tests/known_issues/`,
expected to fail.
