# twin-10: `recover` crashes if an object that it has listed is deleted

State: fixed

Found by: a seed of the simulation.

Showed: A `KeyError`, before anything was changed.

Cause: A read that found nothing listed the bucket again, and the other reads then looked for their keys in the new listing.

Fix: A pass keeps to the listing that it began with.

Test: `test_a_recovery_outlasts_the_deletion_of_spares_that_it_has_listed`, in `tests/copies/test_left_out.py`.
