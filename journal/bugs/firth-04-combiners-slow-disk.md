# firth-04: a combiner with a busy disk slows every writer

State: fixed

Found by: a tester, a model.

Showed: With syncs of 0.7 s at the combiner, the others' median went from 0.21 s to 0.9 s.

Cause: Since the fix of rows-03, a round waited for the sync of its maker's own ids.

Fix: After a slow sync, a combiner syncs beside its rounds, and leaves its own unsynced writes for a later one.

Cost: The first slow sync still holds up one round.

Test: `test_a_combiners_slow_disk_holds_up_no_other_writer` in `tests/writer/test_late_landings.py`.
