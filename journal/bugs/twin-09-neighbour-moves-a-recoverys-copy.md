# twin-09: `recover` refuses over a round that its own checkout has

State: fixed

Found by: a seed of `tests/maintenance/test_expiry_by_seed.py`, after a change of timing.

Showed: `recover` said that the bucket held commits which were not known to be in the checkout. The checkout was at that very round.

Cause: Another process of the checkout applied a round after the recovery had noted the copy's past.

Fix: The survey notes the copy's last rounds again, if it does not know the one that the copy is at.

Test: `test_a_round_that_a_neighbour_applies_during_a_recovery_is_not_left_out`, in `tests/copies/test_left_out.py`.
