# cedar-01: `recover` advises `--discard` in a checkout that missed a recovery

State: fixed

Found by: the tester `cedar`, a model. 0.3.0 has it too.

Showed: After `head` was put back, it exited 10, though every round was in the bucket. `sync` and then `recover` kept them all.

Cause: The survey crosses a gap in the log only at a place that is not live, and a `head` that was put back is live. A checkout
that has slept through a collection is refused too.

Tried: Crossing gaps if that `head` is ahead of the checkout, and is proven to go on from it. The proof covers only the way to
`head`, but gaps beyond it were crossed too, by guesses, which lost saved writes (larch-01). So it was undone.

The tester `larch`, a model, then tried going only as far as `head`. That mended larch-01's case. But if `head` follows a recovery,
a rival history's restored spares were passed over, where a refusal had protected them. Going to `head` first left them unread.

Fix: A gap is now crossed only on proof, so the survey may cross one at any place. It does not go to a live `head`, which may end in a rival.
A rival's spares are passed over only if an earlier recovery lists them as discarded. See [the rules of recovery](../rules-of-recovery.md).

Tests: `test_a_checkout_that_is_only_far_behind_a_head_that_was_put_back_keeps_every_write` and
`test_a_rivals_spares_that_were_restored_after_a_recovery_are_not_passed_over`, in `tests/copies/test_gaps.py`.
