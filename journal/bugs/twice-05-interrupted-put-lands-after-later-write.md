# twice-05: a put that Ctrl-C left on a loop lands after a later write

State: fixed

Found by: a tester of the fixes, a model. 0.2.2 has it too.

Showed: Ctrl-C ended `run_until_complete` during a put's swap, and the `except` block saved a blocking `put` of the same
key. When the loop ran again for its clean-up, the first put landed on top.

Cause: `run_until_complete` does not cancel its task, so the write never hears of Ctrl-C. The blocking write cancels its
id (dates-07), but it is sent again unless `write_ids` has named it, as on any loop that is run in spells (third-01).

Tried: A blocking call that is made while a `KeyboardInterrupt` or `SystemExit` is being handled names the loop's writes,
as `write_ids` does. That mended a write from the `except` block, but not one from a signal's handler or a later clean-up
coroutine. And a background task's put, which a graceful shutdown then waited for, raised `Unavailable` where it is now
saved. So it was left out.

Fix: The later write [finishes the earlier one first](../stopped-loops.md), so that is saved once, and in its order.

Test: `test_a_put_that_ctrl_c_left_on_a_loop_does_not_land_after_a_later_write` and
`test_wherever_a_loop_stops_its_write_lands_once_and_first_or_is_refused`, in `tests/writer/test_stopped_loops.py`.
