# race-05: the recovery of a rehearsal closes an original that has moved back

State: open

Found by: the tester `race`, a model.

Showed: A store moved away and back, and release 0.3.0 made a rehearsal from its backup. That lost its `head`. The advised
`recover --to` closed the healthy original, whose checkouts then read the rehearsal's records.

Cause: The rehearsal keeps the original's `left/` records, so the original counts as a place that was opened again.

Tried: Passing over a departure if a later one leads back to that place. The test then passed. But 0.3.0 records no
departure, so after its real `move` or `recover --to` from that place, and a rollback, `recover` started a second store in
the simulation. Without the change it refuses. The `left/` records are the same in both cases, so the change was undone.

Test: In `tests/known_issues/test_open_second_stores.py`.

Later: The tester `yare`, a model, showed it for a rehearsal that this release made while the original answered 403. Since
the fix of race-01, which was worse, such a one keeps the original's earlier places.
