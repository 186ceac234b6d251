# hemlock-01: a restore drops lost rounds that its checkout gained after the last check

State: open

Found by: a tester, a model, by reading. Another showed it in virtual time.

Showed: A process was stopped with a reply in hand, and the bucket was put back and regrew. Its neighbour began to restore from the new history. The first then woke, and showed a record from that reply.
After the restore the checkout called that record absent, where it should have raised `Diverged`. Full checkouts do it too.
Thin rounds and answers do the same if they come between a restore's last check and its switch of files, so that a write is called saved and is then absent.

Cause: `switch_to` replaces any copy that is behind it. The checks of [walnut-01](walnut-01-answer-during-a-restore.md) and [walnut-03](walnut-03-thin-rounds-during-a-restore.md) come before the switch,
and are no part of it. The copy's own position was proved only as a restore began. It is now proved again with those, if a neighbour has moved it, so whole rounds that come during the downloads are noticed.

Why it is open: What comes during those last checks, or the switch, is still dropped. The rule would be that a switch replaces only what was proved. But the copy's state, the thin rounds and the owed round
are three files with no common lock, so every answer and thin append would have to take one.

Test: `tests/known_issues/test_open_restores.py`, and `tests/replica/test_restores_beside_a_neighbour.py` for the part that is fixed.
