# loss-81: `recover --to` goes over a backup of another history

State: partly fixed

Found by: a tester, a model.

Showed: Five adds were backed up, the bucket was rolled back, and 300 more adds went to the same key. `recover --to` the
backup exited 0 without the five.

Cause: Where the log was lost, records that fitted were taken for proof of descent (loss-54).

Fix: For a copy, and for a `head` that a recovery left behind, only the chain is proof. Records that fit now only choose
the advice, and keep older checkouts from being called diverged.

Cost: If the store's place is lost whole, and the backup is older than the checkout's last rounds, recovering onto it
needs `--discard`. An empty prefix needs none. With `--discard`, the backup's old objects stay until the next erasure,
as the report says.

Test: `test_a_backup_of_another_history_is_not_known_by_its_records`, in `tests/copies/test_left_out.py`.

Still open: The store's own `head`, if it is behind the checkout and the chain proves nothing, is still judged by dates
and records. So `recover` drops its commits with no `--discard`, if all their keys were written again in the checkout's
history. Nothing more was tried. Demanding the proof there would make most recoveries from a long rollback need
`--discard`. The test of this is in `tests/known_issues/test_open_rollbacks.py`.
