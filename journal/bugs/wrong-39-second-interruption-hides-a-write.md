# wrong-39: a second interruption hides the write that the first one named

State: fixed

Found by: a tester, a model.

Showed: A program was interrupted in an `add`, and again as its lease's block ended. `write_ids` was empty, so it
repeated the `add`, which counted twice.

Cause: `write_ids` followed an exception's `__cause__`, and not its `__context__`. Any error in a `finally` hid a write
in the same way, and hid an `OutcomeUnknown` too.

Not chosen: Following every context. A retry inside an `except` has the first error as its context, so its own timeout
would name the first write, and a write that was never made would pass for saved.

Fix: `writer/replaced_errors.py` follows a context only if the exception has come out of that one's handling. The two
tracebacks show that, or within one function its exception table. A lease's own writes are still never named.

Cost: None while writing. It reads `dis.Bytecode.exception_entries`, which Python does not document.

Test: `test_a_second_interruption_as_a_lease_ends_names_the_first_ones_write` (removed in 00423421) and the two after it, in
`tests/writer/test_write_ids.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
