# loss-88: a thread stays unfenced if a signal's handler raises as `db.unfenced()` ends

State: fixed

Found by: a tester, a model.

Showed: After thousands of steps with alarms at their ends, a holder's lease was broken. Its next write was saved.

Cause: The handler ran in the `finally` of `fences.inside`, or before `__exit__` had resumed that generator.

Fix: Leaving can be repeated, and is repeated if it is interrupted. `always_left` ends a generator that `__exit__` never
reached. See [Leaving a block](../leaving-a-block.md).

Cost: None.

Test: `test_a_block_is_fenced_again_after_an_interrupted_end_of_unfenced` in `tests/leases/test_leaving_blocks.py`.
