# leap-01: a recovery that leaps to a rewind forgets the recoveries before it

State: fixed

Found by: a tester, a model, with generated histories of writes, rewinds, erasures and recoveries that are killed at a
random request. Only `head` was ever lost.

Showed: 18 of 300 histories failed. Sound checkouts were refused as diverged, and `sync --lineage` called a kept commit gone.

Cause: A checkout from before an earlier recovery restored the snapshot of a later rewind. The list of lineages was then cut
after the last one that this checkout had been on, though the restored records named the others.

Fix: Those that the records name always stay. Two of the 300 still end in a refusal. One is
[recover-03](recover-03-behind-a-collected-rewind.md), and in the other an erasure had dropped the rounds that lead on from the checkout.

Test: `test_a_recovery_that_leaps_to_a_rewind_keeps_the_earlier_recoveries_among_its_lineages`, in `tests/copies/test_origins.py`.
