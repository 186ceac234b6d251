# keel-10: `recover --to` leaves the trail behind

State: fixed

Found by: a tester, a model.

Showed: A checkout from before the last erasure followed the recovery, and kept a whole copy, with the erased value.

Cause: The new place's trail had only the recovering checkout's last rounds, so nothing proved that the other was just
behind.

Fix: The recovery adds the stretches of every earlier place's trail. Those of another history prove nothing, as before.

Cost: One more GET for each place, and a GET and a PUT for each stretch.

Test: `test_a_checkout_from_before_an_erasure_follows_a_recovery_elsewhere_with_no_kept_copy`, in
`tests/copies/test_erasure_after_recovery.py`.
