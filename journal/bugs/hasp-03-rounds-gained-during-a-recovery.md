# hasp-03: a recovery leaps over lost rounds that a neighbour shows meanwhile

State: fixed

Found by: reading, during the fix of [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md). A tester, a model, showed it in virtual time.

Showed: The bucket was put back, regrew, was collected, and lost `head`. While `recover` took a checkout to the newest snapshot, a neighbour woke with a reply from before the rollback, and showed a record.
The recovery succeeded without that record, though it keeps all that its checkout holds or refuses.

Cause: It proved the copy's position only before its downloads, and its restores could pass any claim.

Fix: They [prove what they pass](../passing-a-claim.md), as any restore does. So this recovery is refused. With `--set-aside`, the user has asked to pass them.

Test: `test_a_recovery_does_not_leap_over_rounds_that_a_neighbour_shows_meanwhile`, in `tests/replica/test_claims_during_a_switch.py`.
