# marks-02: a rehearsal's end mark stops a store that moves to that place

State: fixed

Found by: a tester of the fixes to `move` and `recover`, a model.

Showed: A recovery was rehearsed on a backup, whose `head` was then put back. The store, which had made no round
meanwhile, was moved there. Its first write stopped it. No release had this.

Cause: The end mark of oncall-06 had the name of the spare of the move's opening round.

Fix: If the move's listing of the new place has that name, it makes one more round before it closes the old place.
Nothing is deleted.

Cost: One empty round, in such a move.

Test: `test_the_end_mark_of_a_rehearsal_does_not_stop_a_store_that_moves_there`, in
`tests/copies/test_head_put_back.py`.
