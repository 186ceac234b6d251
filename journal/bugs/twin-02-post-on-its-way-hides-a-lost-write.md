# twin-02: a post that was on its way hides that the bucket has lost a neighbour's write

State: fixed

Found by: a model. It is what [twin-01](twin-01-another-process-writes-past-a-lost-write.md) left. By reading, 0.4.0 has both.

Showed: Two processes of one checkout were behind the log on a full link. One's post was held up while the other's write was saved and the bucket was put back. The post then landed, and the checkout called the lost record absent, where it should raise `Diverged`.

Cause: That post was made too early to name the lost round, and its answer took that round's place as the one that is owed.

Fix: An answer's round takes that place only if its marks prove that it descends from the owed one. Otherwise the write waits for the log. The rename fails if another process has changed the owed round meanwhile.

Test: `test_another_process_does_not_write_past_an_answered_write_that_was_lost`, in `tests/writer/test_answers_after_a_rollback.py`.
