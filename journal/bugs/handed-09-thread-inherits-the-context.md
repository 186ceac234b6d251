# handed-09: With `thread_inherit_context`, a block's thread is refused after a normal release

State: fixed

Found by: a tester, a model.

Showed: On Python 3.14 with that setting, a thread that a block started got `LeaseLost` after the block had returned.

Cause: It began with a copy of the block's context, so it counted as the block's own code.

Fix: Such a thread begins in no block, and is fenced as it is without the setting.

Cost: None known.

Test: `test_a_thread_that_inherits_the_context_is_let_go` in `tests/leases/test_wrapped_library.py`, which needs 3.14.
