# loops-02: the writes of one thread's two stopped loops land in the wrong order

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model.

Showed: Each of two loops was stopped with a write under way. When the first ran again, its write finished the second's
ahead of itself. A write from another thread did the same while the first loop was running.

Cause: A write dealt with every loop that stood still, whichever call had begun first, and with no other.

Fix: Calls are numbered, and a write deals only with earlier ones. Before it finishes a thread's call, it deals with
what that thread began earlier.

Test: `test_a_write_does_not_finish_a_later_one_ahead_of_itself` and
`test_a_write_that_is_taken_over_stays_behind_its_own_threads_earlier_call`, in `tests/writer/test_stopped_loops.py`.
