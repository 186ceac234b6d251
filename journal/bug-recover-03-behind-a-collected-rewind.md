# recover-03: after `recover`, a checkout behind a collected rewind exits 10

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** It had slept through a rewind or a recovery, whose objects had been collected. Then `head` was lost and
recovered.

**Cause.** What was left of other-12: nothing named that checkout's lineage any more.

**Fix.** After a recovery, an unknown lineage from before every known fork is only too old to compare. The trail
decides, or the checkout keeps its old copy and catches up.

**Cost.** Such a checkout that holds lost writes keeps them in `kept/`, with a warning, where it used to be refused.

**Test.** In `tests/copies/test_left_out.py`, `test_a_checkout_behind_a_lineage_that_nothing_names_any_more_catches_up`.
