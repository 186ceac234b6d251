# fir-02: writes that would have been saved are refused as an overload

State: fixed

Found by: a tester, a model. No release has it.

Showed: In virtual time, a far process had 7,000 lines of two puts each, and a timeout of 5 s. It was refused 2,722 of them, though all were saved before [the refusals](../overload.md) came in.
So were 27 of 80 large commits, where a crowd's share of posts was small. And an overloaded process could upload a snapshot, and then not publish it.

Cause: The backlog counted writes that wait for room, whose timeouts have not begun. And upkeep's commits have no system key, and may have no lease.

Fix: Only writes that have room count, and an edit of the index is never refused.

Cost: If the log takes a process's 2,000 writes within 0.6 of their timeout, further ones wait with no bound, as a line's do.

Test: `test_nothing_is_refused_for_writes_that_wait_for_room` and `test_an_overloaded_process_still_publishes_a_snapshot`, in `tests/writer/test_overload.py`.
