# local-01: a refused `join`, or a command at a server with another store, stops offline reads

State: partly fixed

Found by: the `local` tester, a model.

Showed: After `join` of an older backup was refused, `get --offline` in an outage exited with 10.

Cause: The fix of wrong-16 marked the copy as diverged whichever place or store had answered.

Fix: The mark needs an answer from the checkout's own URL and store. At another endpoint, the anchor must not show a
copy. Any other answer only clears the copy's confirmation.

Cost: A checkout whose store was deleted and created again still answers offline, from the old store's log.

Test: `tests/checkout/test_divergence_mark.py`, the first four.

Still open: An older clone of the server's disk keeps the anchor's date. To a reader it looks like the store under
another name, after a rollback, so it sets the mark until the next sync. Marking only at the checkout's usual endpoint
would let offline reads hide a real rollback, which is worse. In `tests/known_issues/`,
`test_an_older_copy_at_another_server_leaves_offline_reads_working` is expected to fail.
