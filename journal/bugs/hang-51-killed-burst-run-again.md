# hang-51: a killed burst of 1,500 puts saves nothing when it is run again

State: fixed

Found by: a tester, a model.

Showed: None of the second run's puts was saved.

Cause: Each of them listed all 1,500 abandoned ids twice or more, and waited for a task for each.

Fix: All share [one pass](../settling-once.md).

Test: `test_a_killed_burst_is_settled_in_one_pass_for_all_later_writes` in `tests/writer/test_settling.py`.
