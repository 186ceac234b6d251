# yew-03: commands never finish a killed recovery of a long log

State: fixed

Found by: a model's review of the code, and then a test in virtual time.

Showed: With over 22,000 segments and spares, scaled down in the test, a command timed out minutes after a killed `recover`, and so would each later one. It is new in 0.5.0.

Cause: Each process first left 2.5 s for every 2,000 of them to the recovery, however old that was.

Fix: That wait also ends by the recovery's date. It only saves listings, so no safety rests on the date.

Test: `test_commands_finish_a_recovery_that_was_killed_long_ago` in `tests/copies/test_recoveries_ahead_of_spares.py`.
