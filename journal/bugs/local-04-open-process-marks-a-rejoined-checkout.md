# local-04: after `join --set-aside`, a program that is still open marks the new copy as diverged

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** Seconds after the join, `get --offline` in an outage exited with 10. The program advised removing `owed`,
which could not help.

**Cause:** The program compared the bucket with the rounds in its own memory, and marked whichever copy was in the folder.

**Fix:** A process that remembers rounds that its folder knows nothing of sets no mark, and says to open it again.

**Cost:** None known.

**Test:** `tests/checkout/test_divergence_mark.py`,
`test_a_process_that_outlives_a_copy_set_aside_does_not_mark_the_new_one`.
