# salvage-10: after a rollback past a rewind, with the date set back, `recover` drops a write

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** It exited 0 with no `--discard`.

**Cause.** An earlier fix excused records that differ whenever a rewind lay between, so only the dates guarded such a
write.

**Fix.** That excuse is undone: the records cannot tell a rewind from a write since the rollback.

**Cost.** A rollback to before a rewind that is far back can need `--discard` though nothing is lost.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_write_since_a_rollback_past_a_rewind_is_seen_though_the_date_went_back_too`.
