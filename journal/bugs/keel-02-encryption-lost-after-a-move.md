# keel-02: after a move, `recover` drops the store's encryption

State: fixed

Found by: a tester, a model.

Showed: A checkout had followed a move and not written since. The prefix was lost, and its recovery asked for no
encryption.

Cause: The checkout's note of the traits was for the old URL, so it was dropped, and the `traits` object was lost too.

Fix: A checkout reads and notes the traits as it follows a move. If that fails and the object is then lost, the note
from the earlier place stands in.

Cost: Up to two more requests for a reader that follows a move. A writer made them anyway.

Test: `test_a_checkout_that_only_followed_a_move_recovers_with_its_encryption`, in `tests/bucket/test_traits.py`.
