# salvage-01: a second `recover` brings back the history that the first discarded

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** `head` was lost again before the new lineage had a segment. A checkout from before the fork recovered with
exit 0, and without the records that the first recovery had kept.

**Cause.** That recovery's snapshot carries its checkout's old time, so it passed for an unfinished one that the store
had outgrown.

**Fix.** Its date in the listing decides. Unless the local copy has a later round, `recover` exits 10. It does not
choose that snapshot by itself.

**Cost.** The snapshot of an unfinished recovery from another checkout can make `recover` ask for `--discard`.

**Test.** In `tests/copies/test_left_out.py`, `test_a_second_recovery_does_not_go_back_to_what_the_first_discarded`.
