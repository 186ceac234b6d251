# loops-04: `write_ids` names the write of a signal handler as the interrupted call's

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model.

Showed: A handler saved a blocking `put` and raised `KeyboardInterrupt`. `write_ids` gave that put's id, so the call
that it had interrupted seemed to be saved, though it had written nothing. 0.2.3 has it too.

Cause: A handler runs in the context of the code that it interrupts, and a write was named to every call around it.

Fix: A blocking call's writes are named only on its own exception.

Test: `test_an_interruption_does_not_name_the_write_of_its_handler`, in `tests/writer/test_stopped_loops.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
