# recovery-01: a `move` that a recovery has overtaken says that the store is live at its target

State: fixed

**Found by** the model that fixed `recover`, in a trace of the simulation.

**Showed.** A mover was paused after closing the old place. `recover --to` a third place closed the mover's target, and
the mover then returned as if it had finished.

**Cause.** Any later round at the target was taken for another run of the same move.

**Fix.** A forwarding address there that is a recovery's gap ahead raises `Conflict`, which names the new place.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_a_move_that_a_recovery_elsewhere_overtakes_does_not_report_success`. It was not shown on real processes.
