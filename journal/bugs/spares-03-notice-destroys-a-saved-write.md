# spares-03: the notice overwrites a write that 0.2.0 has reported

State: fixed

Found by: a tester of the fixes, a model.

Showed: After `head` was put back and 0.2.0 had saved a write on it, a newer writer replaced `head` with its notice, and
`recover` exited 0 without that write.

Cause: The notice kept no copy. It came with the fix of loss-51.

Fix: If the round is another's, a copy of `head` is kept first, so `recover` exits with 10. With `--discard` it then
kept the copy's round and dropped the saved branch, so of two rival rounds it now follows the one with a spare.

Cost: After a stalled swap (extra-01), `recover` needs `--discard`, since nothing shows that the stalled write was never
reported.

Test: `test_a_round_that_an_older_release_reported_is_not_lost_unasked_with_its_head`, in
`tests/replica/test_spares.py`.
