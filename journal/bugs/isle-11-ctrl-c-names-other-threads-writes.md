# isle-11: after Ctrl-C in a blocking write, `write_ids` names other threads' writes

State: fixed

Found by: a tester, a model.

Showed: About once in 1,500 interrupts, `outcome` said that an absent write was saved. Other threads' writes were
withdrawn.

Cause: The exception had passed through the loop's `call_soon_threadsafe`, which was taken to mean that it had ended
that loop's run.

Fix: Only a run of the caller's own thread can have been ended.

Cost: None known.

Test: `test_ctrl_c_as_a_blocking_call_is_handed_over_names_no_other_threads_write` (removed in 00423421) in `tests/writer/test_write_ids.py`.
It first raised its interrupt from the loop's `_call_soon`, which `call_soon_threadsafe` does not call in Python 3.15. So
nothing was interrupted there, and the test failed. It now uses `_check_closed`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
