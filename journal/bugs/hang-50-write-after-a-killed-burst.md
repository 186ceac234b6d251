# hang-50: the write after a killed burst downloads the log once for each id

State: fixed

Found by: a tester, a model.

Showed: A program was killed with 500 puts under way, while teammates went on writing. Its checkout's next put took 110 s and 4.3 GB.

Cause: Each abandoned id searched the log by itself.

Fix: All share [one pass](../settling-once.md).

Test: `test_a_killed_burst_is_settled_in_one_pass_for_all_later_writes` in `tests/writer/test_settling.py`.
