# race-05: the recovery of a rehearsal closes an original that has moved back

State: fixed

Found by: the tester `race`, a model.

Showed: A store moved away and back, and release 0.3.0 made a rehearsal from its backup. That lost its `head`. The advised
`recover --to` closed the healthy original, whose checkouts then read the rehearsal's records.

Cause: The rehearsal keeps the original's `left/` records, so the original counts as a place that was opened again.

Tried: Passing over a departure if a later one leads back to that place. The test then passed. But 0.3.0 records no
departure, so after its real `move` or `recover --to` from that place, and a rollback, `recover` started a second store in
the simulation. Without the change it refuses. The `left/` records are the same in both cases, so the change was undone.

Fix: A recovery closes a live former place only if closings lead from the store's last stay there to its own place. None
leads to a rehearsal. Otherwise it refuses, and says what to run in either case.

Cost: After a forced recovery of the real store, or an unrecorded move, a former place that is rolled back is closed by no
recovery elsewhere. `recover --to` that place replaces it.

Test: `test_the_recovery_of_a_rehearsal_spares_an_original_that_moved_back`, in `tests/copies/test_former_places.py`.

Later: The tester `yare`, a model, showed it for a rehearsal that this release made while the original answered 403. Since
the fix of race-01, which was worse, such a one keeps the original's earlier places.

Later: The tester `fir`, a model, showed it with no older release, for a rehearsal at a former prefix whose checkout had
followed the moves. Its own note of departures led there. So did that of a checkout which had slept at that prefix, and the
records that `upgrade` makes from a note. Clearing the note in a forced recovery would mend only the first, so that was not done.

Second fix: Those steps have no round, so they may have been undone before a rehearsal. In a store that has ever been recovered,
they no longer show where it came from. A place that only a former place's forwarding address names needs the same proof as that one.

Its cost: In such a store, a rolled-back place that an older release had left gets the refusal too.

Its test: `test_a_rehearsal_at_a_former_place_spares_the_original_though_its_checkout_followed_the_moves`, in the same file.

What is left of this bug is larch-03.
