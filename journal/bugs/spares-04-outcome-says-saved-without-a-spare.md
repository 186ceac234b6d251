# spares-04: `outcome` calls a round saved that has no spare

State: fixed

Found by: a tester of the fixes, a model.

Showed: On MinIO, `outcome` said that a write was saved, and `recover` later exited 0 without it.

Cause: Only a writer that read its own verdict secured the spare.

Fix: `outcome` secures the newest round's too, unless the place is a copy or its keys may not write.

Cost: One more GET.

Test: `test_an_outcome_is_not_called_saved_before_its_round_has_a_spare`, in `tests/replica/test_spares.py`.
