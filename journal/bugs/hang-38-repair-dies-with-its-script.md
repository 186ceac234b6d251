# hang-38: a script that never closed its database met the same damage in every run

State: fixed

Found by: a tester, a model.

Showed: Five runs in a row failed with "It will be repaired".

Cause: A view noted damage only in memory, and only a later read or `close` repaired it.

Fix: A script's exit finishes the repair, as `close` does. For one that is killed, or is async, an empty file passes the
repair to the next process that makes a read which may ask the bucket. Offline reads ignore that file. Only one process
takes it, so a repair that cannot succeed does not stop all reads.

Cost: A script that has met damage may wait for the bucket as it exits, up to its timeout.

Test: `test_damage_that_a_dead_process_met_is_repaired_by_the_next_that_may_ask_the_bucket` in
`tests/checkout/test_leftovers_of_others.py`.
