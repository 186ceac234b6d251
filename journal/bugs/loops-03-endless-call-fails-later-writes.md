# loops-03: a call that never ends fails every later write on its loop

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model.

Showed: Ctrl-C left a transaction whose function was waiting. Each later write on that loop waited for its whole timeout
and raised `Unavailable`, even after `write_ids` had withdrawn the transaction. Ctrl-C inside asyncio's own code can
lose a task's waking, and so leave any call like that.

Cause: A write waited for its loop's earlier calls, and nothing else could end them.

Fix: A write does not wait for a withdrawn call. At its timeout it withdraws the oldest run's calls, and goes on. It
withdraws no others, so a line that is long but moving loses its newest write and not those ahead.

Test: `test_a_call_that_does_not_end_cannot_fail_the_later_writes_of_its_loop`, in `tests/writer/test_stopped_loops.py`.
