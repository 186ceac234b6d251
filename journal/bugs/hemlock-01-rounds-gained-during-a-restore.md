# hemlock-01: a restore drops lost rounds that its checkout gained after the last check

State: fixed

Found by: a tester, a model, by reading. Another showed it in virtual time.

Showed: A process was stopped with a reply in hand, and the bucket was put back and regrew. Its neighbour began to restore from the new history. The first then woke, and showed a record from that reply.
After the restore the checkout called that record absent, where it should have raised `Diverged`. Full checkouts do it too.
Thin rounds and answers do the same if they come between a restore's last check and its switch of files, so that a write is called saved and is then absent.

Cause: `switch_to` replaced any copy that was behind it. The checks of [walnut-01](walnut-01-answer-during-a-restore.md) and [walnut-03](walnut-03-thin-rounds-during-a-restore.md) came before the switch,
and were no part of it. The copy's state, the thin rounds and the owed round are three files with no common lock. A plain append had the same gap.

Fix: A copy [passes only the claims that were proved](../passing-a-claim.md). The checks before the switch are deleted.

Test: `tests/replica/test_claims_during_a_switch.py`, whose six cases of the switch failed. `tests/local/test_claims.py` stops either side at each line.
