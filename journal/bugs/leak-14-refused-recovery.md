# leak-14: an erased value stays in what a refused `recover` uploaded

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** Two recoveries ran at once. The loser's snapshot outlived an erasure.

**Cause.** It was named above the winner's floor, where collection must not delete, since another recovery may be
running.

**Fix.** A recovery that is refused after its upload deletes it. One that is killed while it loses such a race still
cannot.

**Cost.** None known.

**Test.** In `tests/recovery/test_recovery.py`, `test_a_recovery_that_loses_a_race_deletes_its_snapshot`.
