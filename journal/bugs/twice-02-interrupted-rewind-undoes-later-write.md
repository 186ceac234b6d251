# twice-02: a rewind or import that Ctrl-C left on a loop undoes a later write

State: fixed

Found by: a tester of the fixes, a model. No release had it.

Showed: Ctrl-C ended `run_until_complete` during a rewind's swap, and the `except` block saved a blocking `put`. When the
loop ran again for its clean-up, the rewind landed and undid that put.

Cause: The fix of owed-04 sent a cancelled import or rewind again, unless `write_ids` had named it.

Fix: That fix is undone. The call raises `Unavailable`.

Cost: owed-04 is open again. An ordinary write is still sent again: twice-05.

Later: [Both are fixed](../stopped-loops.md).

Test: `test_a_reset_that_ctrl_c_left_on_a_loop_does_not_undo_a_later_write`, in `tests/writer/test_interruptions.py`.
