# wrong-55: at an unlisted endpoint, a false 404 shows a rival round

State: fixed

Found by: a tester, a model.

Showed: On MinIO, a stale swap made a deleted `head` again. A reader at an unlisted endpoint got 404s for the spare, and gave
a value that no commit holds.

Cause: A clone may never get its last spare, so there a missing one passed.

Fix: That exception is deleted. The reader stores the spare, as it would anywhere, and the server's condition decides.
Refusing instead would have left such a clone unreadable, and so unrecoverable.

Cost: A clone may gain one spare, of a round that its `head` already holds. Keys that only read cannot read such a clone
until another checkout has.

Test: `test_a_false_404_shows_no_rival_round_at_an_unlisted_endpoint` and the next, in `tests/copies/test_rival_rounds.py`.
