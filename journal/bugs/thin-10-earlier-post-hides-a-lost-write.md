# thin-10: the answer to an earlier post hides that the bucket has lost a saved write

State: fixed

Found by: a tester, a model, by reading.

Showed: As in [thin-09](thin-09-another-process-writes-past-a-lost-write.md), but the second write was posted before the first was saved, and arrived after the bucket was put back.

Cause: That post could name no such ancestor, and its answer's round became the one that the checkout owed.

Fix: An answer lists the marks of the rounds since its post was made. A writer ignores one that contradicts the owed round. That left [twin-03](twin-03-late-answer-is-believed.md).

Test: `test_the_answer_to_an_earlier_post_does_not_hide_that_the_bucket_has_lost_a_saved_write`, in `tests/narrow/test_narrow_writes.py`.
