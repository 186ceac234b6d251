# loss-17: after a move, a mirror at the old server takes writes

State: fixed

**Found by** an earlier tester, a model.

**Showed.** A checkout that had once written at that address wrote to the mirror.

**Cause.** It remembered the address, and not the home that it had found there.

**Fix.** It came with format 2. It examines the place again whenever `head` names another home.

**Cost.** None known.

**Test.** In `tests/copies/test_homes.py`, `test_a_mirror_at_the_old_address_refuses_a_checkout_that_once_wrote_there`.
