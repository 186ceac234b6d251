# spares-18: slow reads stop the writes of a store that waits

State: fixed

Found by: that test, once every store waited for spares.

Showed: With 6 s or 20 s added to each read under `lineages/`, a write ended with an unknown outcome.

Cause: Each try at reading the spare or the anchor was given up after a few seconds.

Fix: After one timeout, each try is left open while the next is sent, as for other reads.

Cost: None.

Test: `test_a_bucket_that_is_slow_to_answer_is_waited_for`, in `tests/promises/test_false_reads.py`.
