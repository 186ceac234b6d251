# cedar-01: `recover` advises `--discard` in a checkout that missed a recovery

State: fixed

Found by: the tester `cedar`, a model. 0.3.0 has it too.

Showed: After `head` was put back, it exited 10, though every round was in the bucket. `sync` and then `recover` kept them all.

Cause: The survey crossed a gap in the log only at a place that is not live, and a `head` that was put back is live. A checkout
that had slept through a collection was refused too.

Fix: It also crosses one if that `head` is ahead of the checkout, and is proven to go on from it. `sync` would cross it too.

Test: `test_a_checkout_that_is_only_far_behind_a_head_that_was_put_back_keeps_every_write`, in `tests/copies/test_left_out.py`.
