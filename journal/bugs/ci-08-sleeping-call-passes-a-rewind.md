# ci-08: a call passes a rewind that came while its machine slept

State: fixed

Found by: a run of CI.

Showed: In seed 948, a put began just before its machine froze, and was saved over a rewind that came 7 s later.

Cause: The call's age went by the clock since boot, which had stood still.

Fix: It goes by whichever clock has moved further, and by the earliest of the dates. If both clocks stand still, nothing
shows the sleep, and that is part of wrong-41.

Test: `test_a_call_passes_no_rewind_that_came_while_its_machine_slept` in `tests/writer/test_call_lineage.py`.
