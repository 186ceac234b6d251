# job-54: a thread stays in a block if a signal's handler raises as that ends

State: fixed

Found by: a tester, a model.

Showed: Every later write raised `LeaseLost`, even after `forget_lost_leases()`.

Cause: Leaving had several steps. One that was cut short was never finished, since a flag said that it had been done.

Fix: `Block.end` and `Block.settle` decide once, and do the rest on every call. They are called again after an
interruption. See [Leaving a block](../leaving-a-block.md).

Cost: None.

Test: `test_an_interrupted_end_of_a_block_stops_its_renewals_and_its_fence` in `tests/leases/test_leaving_blocks.py`.
