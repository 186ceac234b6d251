# spares-06: a stopped store does not tell others what to do

State: fixed

Found by: a tester of the fixes, a model.

Showed: All but the writer that had stopped it were told only that `head` was no bucketlog object, and to try again.

Cause: No reader knew the notice.

Fix: They say that the store needs `recover`.

Cost: None known.

Test: `test_a_stale_swap_does_not_bring_back_a_deleted_head`, in `tests/replica/test_spares.py`.
