# loss-20: `recover` in an old checkout keeps 1 of 10,004 intact records

State: fixed

**Found by** the tester of the operator's tools, a model. Another found it again as operator-02, with a rewind or an
earlier recovery in place of the import.

**Showed.** With one flipped bit in `head`, and a history that began at a large import, `recover` exited 0 with only the
old checkout's records.

**Cause.** Salvage crossed collected rounds only by a plain snapshot of the checkout's own lineage. It saw the later
commits, mentioned them, and went on.

**Fix.** It now crosses by any snapshot, or any reset's round, which names its manifest. The trail proves that the
checkout leads there. Without it, times and records must not contradict that, and the old copy is kept. A sound `head`
whose snapshot is damaged is replayed instead. What it still cannot reach makes it refuse, as in loss-24.

**Cost.** A recovery reads more of the old objects. Not measured.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_checkout_older_than_the_history_passes_the_reset_at_which_it_begins` and
`test_a_recovery_replays_a_backup_whose_snapshot_is_damaged`.
