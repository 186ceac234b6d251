# leak-13: after a move, an erased value stays in the old place's `head`

State: partly fixed

**Found by** the tester of suspected bugs, a model.

**Showed.** The old place was deleted but for `head`, as the manual allows. A value that was erased afterwards was still
readable there.

**Cause.** The forwarding address holds the last `head`, so that any checkout can finish the move, and kept it for ever.

**Fix.** Once the new place is open, the mover puts that `head` among the old place's other objects, where a recovery
still finds it and the owner can delete it, and leaves only the address. If the mover dies first, running the move again
does it. The address left by an earlier release is emptied only by a `move` in a checkout that has yet to follow it.

**Cost.** A move makes three more requests, after writes have resumed.

**Test.** In `tests/copies/test_move.py`, `test_a_finished_move_leaves_no_commit_in_the_forwarding_address`.

**Later.** An erasure does the same at each place on its server that the store or the checkout knows to have been left,
and says what to delete there. It warns if one does not answer in 5 s. `tests/maintenance/test_second_passes.py` shows it.

Left open in 0.4.0: Releases up to 0.3.0 recorded no departure. If one left a last `head` in its address, only an erasure in a
checkout that saw the move finds it. Nor does any reach another server, where a killed move must be run again.
The move's message in the log was not tried, since it goes with the history. The
test of this is in `tests/known_issues/test_open_erasures.py`.

Since [format 4](../format-4.md): Every store's `upgrade` records the older moves that it can find, so any checkout's erasure reaches
them. The test is in `tests/copies/test_erasure_during_a_move.py`.

Still open: No erasure reaches another server. The test of this is in `tests/known_issues/test_open_erasures.py`.
