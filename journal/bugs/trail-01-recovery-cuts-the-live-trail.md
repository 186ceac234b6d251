# trail-01: a recovery that does not land cuts the live log's trail

State: fixed

**Found by** a model, in running the tests of recovery with every snapshot layered. One test then made one more round.

**Showed.** The bucket was rolled back, written to and erased. A `recover --discard` was killed before its swap. Run again, it said
"The store is healthy", in a checkout that held a saved write which the store lacked.

**Cause.** A recovery adds its checkout's last rounds to the trail before its swap. Where they parted from a stretch that was there,
they replaced the rest of it. That was the live log's, and the only evidence left that the two differed.

**Fix.** A stretch is only ever lengthened. One that parts from it is kept beside it, and a stretch that `head` vouches for also
vouches for those that lead to its first round.

**Tests.** `test_a_recovery_that_did_not_land_leaves_the_trail_that_shows_its_checkout_to_be_ahead`, and
`test_a_history_that_parts_from_another_takes_nothing_from_it_and_shares_its_past`.
