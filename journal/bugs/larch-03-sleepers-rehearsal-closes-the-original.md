# larch-03: a rehearsal at a sleeper's own emptied place closes the original

State: fixed

Found by: the tester `larch`, a model. It is what the fixes of race-05 left.

Showed: A store moved away and back. A checkout that had slept at the other place forced a recovery there, and later that lost its
`head`. The advice led to `recover --to` with `--discard`, which called the healthy original rolled back, and closed it.

Cause: A forced recovery at the checkout's own address keeps the `left/` records, and they lead from the original to the rehearsal.

Fix: A live former place does not count as rolled back if its log or trail proves that it came through the fork of a recovery or
rewind of this history, later than the store's last departure from it. No rollback gives it that round. `recover` then refuses
as for race-05. The other way, to delete the records in the forced recovery, removes checks, as in race-01, so it was not taken.

Second fix: That proof was missing if the original had collected and lost its trail. Now a live former place is closed only if its `head`
is no later than the round at which the store left it. See [the rules of recovery](../rules-of-recovery.md).

Test: `test_a_rehearsal_at_a_sleepers_own_emptied_place_spares_the_original_that_moved_back`, in `tests/copies/test_former_places.py`.
