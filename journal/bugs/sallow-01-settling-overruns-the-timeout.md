# sallow-01: a write that first settles a killed process's write can overrun its timeout

State: fixed

Found by: the tester `sallow`, a model.

Showed: It took 12.1 to 12.6 s, with a timeout of 10. 0.3.0 does so too.

Cause: After that wait it is given at least half of the timeout.

Fix: It has only what the wait has left. If that is no more than the time kept for withdrawing it, it is not sent, and raises `Unavailable`.

Test: `test_the_time_that_a_write_spends_settling_counts_against_its_timeout`, in `tests/writer/test_settling.py`.
