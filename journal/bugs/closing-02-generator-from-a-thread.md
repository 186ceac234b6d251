# closing-02: a generator that a block's thread gives to a pool is not fenced

State: fixed

Found by: a tester of the last fixes, a model.

Showed: Its write was saved after the lease was lost.

Cause: The fix of handed-01 covered only a block's own code.

Fix: It covers the threads that a block started too.

Cost: None known.

Test: The case `generator_given_by_a_thread` in `tests/leases/test_wrapped_library.py`.
