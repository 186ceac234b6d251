# salvage-06: `recover` lists a later lineage as an ancestor

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** A checkout with a saved write on that lineage caught up without it, in place of exit 10.

**Cause.** If the local copy's lineage had no object, every listed lineage counted as older.

**Fix.** An older lineage must have begun by the local copy's round.

**Cost.** None known.

**Test.** In `tests/copies/test_left_out.py`, `test_a_later_lineage_is_not_taken_for_an_ancestor`.
