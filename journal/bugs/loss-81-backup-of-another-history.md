# loss-81: `recover --to` goes over a backup of another history

State: fixed

Found by: a tester, a model.

Showed: Five adds were backed up, the bucket was rolled back, and 300 more adds went to the same key. `recover --to` the
backup exited 0 without the five.

Cause: Where the log was lost, records that fitted were taken for proof of descent (loss-54).

Fix: For a copy, and for a `head` that a recovery left behind, only the chain is proof. Records that fit now only choose
the advice, and keep older checkouts from being called diverged.

Cost: If the store's place is lost whole, and the backup is older than the checkout's last rounds, recovering onto it
needs `--discard`. An empty prefix needs none. With `--discard`, the backup's old objects stay until the next erasure,
as the report says.

Test: `test_a_backup_of_another_history_is_left_as_it_is`, in `tests/copies/test_left_out.py`.

Later: The store's own `head` was still judged by dates and records, so another history's commits were dropped if all
their keys had been written again. Now that needs the chain too, which a checkout's footprints give. If they do not
reach back so far, as in a checkout that joined later, the recovery needs `--discard`. The test is in
`tests/copies/test_recovery_evidence.py`.
