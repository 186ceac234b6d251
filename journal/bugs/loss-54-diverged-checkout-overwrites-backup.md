# loss-54: a diverged checkout overwrites the backup's saved writes

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** `recover --to` a backup, in a checkout from before an unnoticed rollback, exited 0, and 5 of the backup's 5
saved writes were gone.

**Cause.** A backup that was behind the checkout was taken for an earlier state of it.

**Fix.** It must be shown to be one. A checkout holds only its last rounds, and refusing whenever the backup is older
would have refused the commonest recovery. So it follows the old place's segments and trail back. If those are lost,
times and records decide: the backup may not be later, a record that is no newer than the backup must be the same in it,
and none of the backup's newest records may be simply gone. That is evidence and not proof: it misses another history
only if that is the older one, and every difference has since been overwritten.

**Cost.** Recovering onto a backup that it cannot trace first restores it beside the checkout, and compares the records.
With a million records, on loopback and a busy machine, one such recovery took 7.7 s, against 2.4 s. If the old place is
lost whole, a store whose newest backed-up records have since been deleted or rewound needs `--discard` though nothing
is lost.

**Test.** In `tests/copies/test_left_out.py`, `test_a_checkout_from_before_a_rollback_does_not_overwrite_the_backup` and
`test_the_records_tell_whether_a_backup_far_behind_is_of_the_same_history` (removed in e10815e7).
