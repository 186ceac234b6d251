# hemlock-01: a restore drops lost rounds that its checkout gained after the last check

State: open

Found by: a tester, a model, by reading. Another showed it in virtual time.

Showed: A process was stopped with a reply in hand, and the bucket was put back and regrew. Its neighbour began to restore from the new history. The first then woke, and showed a record from that reply.
After the restore the checkout called that record absent, where it should have raised `Diverged`. Full checkouts do it too.
Thin rounds and answers do the same if they come between a restore's last check and its switch of files, so that a write is called saved and is then absent.

Cause: The copy's own position is proved only as a restore begins, and `switch_to` replaces any copy that is behind it. [walnut-01](walnut-01-answer-during-a-restore.md) and
[walnut-03](walnut-03-thin-rounds-during-a-restore.md) check answers and thin rounds again, but before the switch and not as part of it.

Why it is open: The rule would be that a switch replaces only what was proved. The copy's state, the thin rounds and the owed round are three files with no common lock, so every answer and thin append would have to take one.
And each proof is a request, which a restore beside a sound neighbour would make too.

Test: `tests/known_issues/test_open_restores.py`.
