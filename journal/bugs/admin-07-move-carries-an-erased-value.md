# admin-07: a value that is erased during a move stays at the new place

State: fixed

Found by: a tester, a model.

Showed: An erasure fell between a move's first pass and its closing. Both exited 0, and the new, live place kept a part
with the value.

Cause: The move pruned its target once, by the `head` of its first pass.

Fix: If the floor has risen since, the move makes the last `head` the backup's, and prunes by it before it opens the
place. It deletes the output of deleted jobs then too. The first fix pruned only after the opening, which a mover that
was killed just then never did. oncall-01 and oncall-02 were other gaps in it.

Cost: In such a move, writes pause for a swap, a listing and the deletions more. In every move, the pause includes one
look at the ledger for each shared output.

Test: `tests/copies/test_erasure_during_a_move.py`.
