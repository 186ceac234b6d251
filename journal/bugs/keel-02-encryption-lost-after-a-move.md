# keel-02: after a move, `recover` drops the store's encryption

State: fixed

Found by: a tester, a model.

Showed: A checkout had followed a move and not written since. The prefix was lost, and its recovery asked for no
encryption.

Cause: The checkout's note of the traits was for the old URL, so it was dropped, and the `traits` object was lost too.

Fix: Where a place has no `traits` object, the note from the earlier place stands in.

Cost: None known.

Test: `test_a_checkout_that_only_followed_a_move_recovers_with_its_encryption`, in `tests/bucket/test_traits.py`.
