# reads-01: a reply from before a rollback lets offline reads show lost records again

State: fixed

**Found by:** a model, reading the fix of wrong-16. It was shown on the virtual bucket only.

**Showed:** One process found the checkout diverged. Another then took in an older reply, and an offline read gave a
record that the bucket had lost.

**Cause:** Any confirmation cleared the mark.

**Fix:** The mark keeps its time, and only the reply to a request sent since then clears it.

**Cost:** None known. The time goes in fields that the state already had.

**Test:** `tests/checkout/test_divergence_mark.py`, `test_a_reply_from_before_a_rollback_does_not_clear_the_mark`.
