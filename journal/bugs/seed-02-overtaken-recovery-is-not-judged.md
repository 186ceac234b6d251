# seed-02: the simulation cannot judge a recovery that a write overtook

State: fixed

Found by: one of 500 fresh mixed seeds, 910313 at e2868d4.

Showed: "two live stores", though both were one place. A spare was stored just as a recovery landed. The recovery saw that,
and stopped the store for another, as it should.

Cause: The simulation allows a stop notice only after a rival round. With that notice allowed, it objects that the second
recovery left out the first one's commit. So the rest of that run is unjudged.

Fix: The simulation logs a recovery only when its claim is stored, which is when it counts. The checker objects if one is shown before that.

Test: `test_the_simulation_judges_a_recovery_that_was_overtaken`, in `tests/lab/simulation/test_overtaken_recoveries.py`.
