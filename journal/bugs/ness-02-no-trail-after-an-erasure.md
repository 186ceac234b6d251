# ness-02: a recovery after an erasure makes other checkouts keep the erased value

State: fixed

Found by: the tester `ness`, a model.

Showed: The recovering checkout had caught up through the erasure. One that was only behind was then too old to compare,
and kept its copy under `.bucketlog/kept/`.

Cause: A recovery extended the trail only if its copy had recent rounds, and the erasure had purged them all.

Fix: It extends the trail with whatever rounds it knows, from the bucket too.

Cost: None.

Test: `test_one_that_caught_up_through_an_erasure_leaves_a_trail_for_those_who_are_behind`, in
`tests/copies/test_recovery_evidence.py`.
