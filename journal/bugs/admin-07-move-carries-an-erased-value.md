# admin-07: a value that is erased during a move stays at the new place

State: partly fixed

Found by: a tester, a model.

Showed: An erasure fell between a move's first pass and its closing. Both exited 0, and the new, live place kept a part
with the value.

Cause: The move pruned its target once, by the `head` of its first pass.

Fix: If the floor has risen since, the move collects at the new place once that is open. It cannot do so sooner, since
the backup there needs those objects. If the mover is killed or cut off just then, they stay until the next `gc`.

Cost: One more listing, in such a move.

Later: oncall-01 and oncall-02 were gaps in this fix.

Test: `tests/copies/test_erasure_during_a_move.py`.

Still open: If the mover is killed as the new place opens, the value stays there, as does the output of a deleted job
(oncall-02). Nothing more was tried. The opening round could note that a collection is owed. The test of this is in
`tests/known_issues/test_open_erasures.py`.
