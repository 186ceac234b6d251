# job-07: clearing the old place after a move gives a lease two holders

State: fixed

Found by: the operator tester, a model.

Showed: A `lock` that could not follow a move ran on for 25 s beside the next holder.

Cause: The clearing removed the departure, and the holder's first renewal created a heartbeat where nobody watched.

Fix: A heartbeat that a holder creates counts only once `head` at that place is then read open. The first try renewed
again whenever that read failed, which held up a far mover's departures and so every writer, for up to 20 s in the
simulation. It now repeats only the read.

Cost: One more GET for a lease that lasts to its first renewal. A holder that cannot read `head` from its grant on loses
the lease after one TTL, and not two.

Test: `test_a_holder_that_cannot_follow_a_move_does_not_renew_at_the_old_place_once_that_is_cleared` in
`tests/leases/test_lease_guards.py`.
