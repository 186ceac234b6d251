# ness-01: the recovery of a rehearsal closes the healthy original

State: fixed

Found by: the tester `ness`, a model.

Showed: The store had once moved. A rehearsal lost its `head`, and `recover` there advised `--to`, which closed the
original and sent its checkouts to the rehearsal's records. No release had this.

Cause: A forced recovery kept the original's `left/` records, and any forwarding address at those places was followed.

Fix: A forced recovery elsewhere deletes those records (race-01).
An address is followed only from a
place whose known steps lead to this one, since release 0.3.0 keeps the records.

Cost: Later recoveries of that store check none of the places from before it. What is left of this bug is race-05.

Test: `test_the_recovery_of_a_rehearsal_leaves_the_places_of_the_original_alone`, in
`tests/copies/test_recovery_evidence.py`.
