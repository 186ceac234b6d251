# loops-06: the writes of a loop that is run a turn at a time share no rounds

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model. 0.2.3 does not have it.

Showed: A program began a write in each of 100 turns, 10 ms apart, with 40 ms added to each request. All were saved in
7.2 s, against 1.3 s in 0.2.3, in one run of each. If such a program keeps writing faster than one commit a round, its line
grows until writes raise `Unavailable` at their timeout.

Cause: Each turn is a run of the loop, and Ctrl-C may have come between any two. So each write waits for the one before.

Tried first: Those that wait could go in one round if the writer kept their order within it, through posts and resends.
It made no such promise, and no simple rule does without it.

| Rule | Why not |
|---|---|
| Those that waited go on together, in their order, once those under way have ended | Built. It passed this bug's test. But `put("k", "stopped")` then landed before the write ahead of it in 5 of 5 tries if that had a 70 KB value, and in 5 of 5 if it deleted a prefix of 20,000 keys. Today's rule: 0 of 5 each. |
| The same, for small writes only | The deletion is a small request: only the round's judge finds it too costly, and by then the later write is in that round. By reading, a round also leaves out a write that gives way to a transaction, and two posts may arrive in either order. |
| Send the later one only in this process's own swap, after checking the round's order | Not built. It helps only the process that makes the rounds, and the writer would need a new kind of write, which may be swapped but not posted. |
| Wait only after a run that ended in an exception | A GUI spends most of its time between turns, where Ctrl-C leaves the loop no trace. |
| Let writes to different keys go together | A mark that says "stopped" could land before the work that it ends. |

Fix: A proposal names the ids that it follows, and no judge decides it until they are committed. So a plain commit waits only until
the plain commits of earlier turns have been sent. If one of those is not committed, whether it was refused or must be sent again, the
later ones cancel their ids and line up afresh. A call that may commit more than once, such as a transaction, is still waited for.

Cost: Each refusal costs the line behind it about two rounds. A verdict for "out of order" would save one of them, but the
cancellation is needed anyway, for a write that its own copy refuses.

Test: `tests/writer/test_stepped_loops.py`.
