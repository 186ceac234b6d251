# loss-82: after a rollback to before a move, a later joiner starts a second store

State: a stated limit

Found by: a tester, a model.

Showed: `recover` exited 0 in a checkout that had joined at the new place. Both places confirmed `put --if-absent` of
one key.

Cause: Only a checkout that had followed the move knew the old place (admin-10).

Fix: The round that opens a place writes a system record, under `left/`, for each place that was closed. A checkout's
own note still counts, since the moves of 0.3.0 and earlier have no record.

Cost: One small record for each move. Older releases carry it like any other.

Test: `test_a_checkout_that_joined_later_knows_where_the_store_has_been`, in `tests/copies/test_departures.py`.

Later: `upgrade` writes the record for a move by an older release. It goes by its checkout's own note, and by the moves
in the kept history, so any checkout will do while that has them. A commit's message only says where to look: the place
is recorded if it has this store's forwarding address, or no sound `head` (race-06).
A commit of its own for that made a distant upgrade from format 1
time out, so it goes in the upgrade's. For this, `upgrade` reads the kept log up to an hour after the home was made. The
tests are in `tests/copies/test_recovery_evidence.py`.

Later still: `gc` and upkeep dropped the move's commit, and then `upgrade` could not find it. A collection already reads the
rounds that it drops, so it now keeps the two URLs of each such move under `older-moves/`, and `upgrade` checks those too.
It asks no former place. That costs one record for each move, and one commit if the collection had none to make.
Rounds that a damaged segment hides from it are still missed. `upgrade` also took a move's `-m` message for part of the new
URL, and an emptied place's first move for its last. The tests are in `tests/copies/test_former_places.py`.

Left open in 0.4.0: A later joiner can start a second store until `upgrade` has run. Two mends were weighed, and not built:

- Upkeep could read the history once for each store. Every store that never moved would pay for that.
- A collection could write `left/` itself. A message names no server, so it would have to wait for the old place, or record
  another server's URL, at which every recovery could then stop.

No fix exists only if an older release has dropped that commit, and no checkout that followed the move is left. Older
releases name the old place only in that commit and in those checkouts, and it may be any prefix of any bucket. The tester
`race`, a model, checked this: after 0.3.0's `gc --keep-history 0`, no object at the new place held the old URL.

Since [format 4](../format-4.md): No store takes a write until `upgrade` has looked for such moves, and so no collection of this
release comes first. Collections therefore keep nothing. `upgrade` itself keeps a move under `older-moves/` if its place does not answer.
What is left has no fix, and [`upgrade`](../../docs/commands.md#upgrade) states it: the recovery of a store that was never upgraded, whose history
may be lost with it, and a move that an older release has dropped from the history.
