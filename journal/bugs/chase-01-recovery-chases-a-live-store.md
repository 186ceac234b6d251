# chase-01: a recovery never ended if a move opened its place meanwhile

State: fixed

Found by: the simulation, in mixed seed 5174, one of 500 fresh seeds.

Showed: A move was paused between closing the old place and opening the new one, and `recover --to` the new place began. The move then finished, and writers went on there.
The recovery read their rounds for as long as they wrote. It wrote nothing, so nothing was lost.

Cause: A survey of several places goes round them again whenever its copy has advanced, since one place's rounds may continue another's. It looked for a place that takes writes again only afterwards.

Fix: It also looks before it goes round again for that reason, and refuses with `Conflict`.

Test: `test_a_recovery_does_not_chase_the_writers_of_a_place_that_has_opened`, in `tests/copies/test_recovery_beside_a_move.py`.
