# spares-01: collection deletes the only spares

State: fixed

Found by: a tester of the fixes, a model.

Showed: After an erasure or a `gc`, a lost `head` took the unsealed rounds with it, as before there were spares.

Cause: Collection deleted every spare below the floor, even of a round that no segment held.

Fix: It keeps the spares of unsealed rounds. On Amazon S3, the first spare after the floor has moved holds all of them
again.

Cost: None known.

Test: `test_a_collection_leaves_a_spare_of_each_unsealed_round`, in `tests/replica/test_spares.py`.

Limit: A `head` that is put back from before the floor meets no spare, so only a checkout that is ahead notices it, as
in 0.2.0. That release's `gc` still deletes these spares.
