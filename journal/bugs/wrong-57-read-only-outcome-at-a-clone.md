# wrong-57: with read-only keys, `outcome` gives a live clone's answer

State: fixed

Found by: a tester, a model.

Showed: A clone was made live, and cancelled the id of a write that the original had saved. Asked there under an unlisted
name, `outcome` called the write safe to repeat.

Cause: The test for a clone has to write. If that was denied, `outcome` went on without it (third-03).

Fix: Such keys now read `head` at the listed endpoint that their checkout last used. The answer counts only if that log has
the round from which it was taken. Otherwise the outcome stays unknown.

Cost: One GET. If the server's old name is gone, such keys learn no outcome until its new name is listed.

Test: `test_keys_that_only_read_are_not_given_a_live_clones_outcome`, in `tests/copies/test_rival_rounds.py`.
