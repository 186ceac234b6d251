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

Still open: An address that an earlier release or a killed mover left keeps its last `head` through later erasures.
Nothing more was tried. An erasure could empty the address at each place that the store has left. The test of this is in
`tests/known_issues/test_open_erasures.py`.
