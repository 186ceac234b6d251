# oncall-01: a value that is erased while a move is copying stays at the new place

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: An erasure ran while a move was copying parts. Both exited 0, and a segment at the new, live place held the value.

Cause: The fix of admin-07 collected at the new place only if the floor had risen since the first pass. But the erasure
made that pass start again, with the new floor, and its pruning knew only the objects from before the move.

Fix: Every move collects at the new place once that is open.

Cost: One more listing, and a read of each manifest, after the pause.

Test: `test_the_new_place_drops_what_a_pass_that_an_erasure_overtook_had_copied`, in
`tests/copies/test_erasure_during_a_move.py`.
