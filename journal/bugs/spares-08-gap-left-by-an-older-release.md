# spares-08: rounds that an older release left without spares cut off later writes

State: fixed

Found by: a tester, a model.

Showed: On Amazon S3, 0.2.3 does not wait, though its rounds now say that the store does. If it was killed with two rounds
unspared, a new writer stored only the last. Its own write was called saved, but once `head` was lost `recover` could not
reach it. The next writer of 0.2.3 would have filled the gap.

Cause: That earlier rounds had spares was inferred from their lack of flag 64.

Fix: Flag 128 states it. Whoever builds on a waiting round without that flag first stores all the unsealed rounds. This
replaces the test for a store that has just begun to wait.

Cost: One PUT after each round that an older release makes.

Test: `test_a_write_outlives_head_though_an_older_release_left_rounds_with_no_spare` (removed in 1a16e835), in
`tests/replica/test_waiting_for_spares.py`.
