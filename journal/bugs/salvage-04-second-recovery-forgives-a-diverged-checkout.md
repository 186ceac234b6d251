# salvage-04: a second `recover` accepts a checkout whose write the first left out

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** `get` exited 3 in place of 10, with the old records in `kept/`.

**Cause.** The second recovery forgets the first one's fork, and the fix of recover-03 let any forgotten lineage catch
up.

**Fix.** A checkout on a forgotten lineage, or from before a forgotten recovery, catches up only if the trail or its
records prove it.

**Cost.** Such a checkout that is only behind exits 10 if there is no proof, so part of recover-03 is open again.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_second_recovery_does_not_forgive_a_checkout_that_the_first_left_out`.
