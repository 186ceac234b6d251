# latch-01: a write is called saved after a neighbour has passed its round in another history

State: fixed

Found by: reading, during the fix of [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md). It was then shown in virtual time.

Showed: A writer was stopped after its swap was confirmed. The bucket was put back and regrew, and a neighbour took the copy past that round, by a replay or a restore.
The writer woke, `put` returned, and `get` called the key absent. A writer that was stopped with its verdict in a poll's reply did the same, if the copy no longer held that round.

Cause: When its round could not be appended, `Replica.swap` noted it as owed. That means nothing for a round that the copy has passed. And an append of rounds that the copy had passed and forgotten succeeded unchecked.

Fix: A process takes in a round only if the copy is seen to have come through it, or if it is [owed in time](../passing-a-claim.md). Otherwise the swap counts as unanswered, or the poll as failed, and the log decides the write.

Test: `test_a_lost_write_that_a_neighbour_has_passed_is_not_called_saved`, in `tests/replica/test_restores_beside_a_neighbour.py`. Six of its eight cases failed.
