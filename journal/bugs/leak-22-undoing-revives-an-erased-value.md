# leak-22: a rewind or a revert that is under way brings an erased value back

State: fixed

Found by: a tester, a model.

Showed: Each was throttled for a few seconds, while an erasure ran and exited 0. It then landed, and the erased value
was a live record again.

Cause: Neither had a precondition on the history that it had read.

Fix: `history/erasures.py` says whether a commit's records are erased, by the note that an erasure commits before it
drops anything. So it also stops one that begins between that note and the drop. A rewind asks in the round that would
commit it, and deletes its uploads by the floor rule. Each of a revert's commits expects the note's version. Both end
with `HistoryGone`, or with `Unfinished` if a revert has saved a step.

Cost: If an erasure is cut short after its note, the history that it named can still be read, but not put back.

Test: `tests/history/test_undoing_beside_erasure.py`.
