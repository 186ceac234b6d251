# recover-23: a recovery offers to discard a store that has just reopened

State: fixed

Found by: the simulation, in seed 29 with a mirror, at a47c9e1.

Showed: `recover --to` was paused in its survey while a move finished and the store took writes. It changed nothing, but raised
`Diverged` and offered `--discard`.

Cause: It judged the new objects against the `head` that it had read before the pause.

Fix: If commits would be left out, it reads `head` again. A place that has opened since gives `Conflict`.

Test: `test_a_recovery_does_not_offer_to_discard_a_store_that_reopened_during_its_survey`, and that seed.
