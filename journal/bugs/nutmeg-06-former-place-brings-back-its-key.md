# nutmeg-06: a former place that had lost its `head` too brought back its key

State: fixed

Found by: the tester `nutmeg`, a model. It came with the fix of tarn-02.

Showed: A recovery in a checkout that never followed the move replaced the backup's current KMS key with the old one.

Cause: Any home with no `head` was taken for the last.

Fix: If such places disagree, the target keeps its own unless another is stronger, as when the store's `traits` are lost.

Test: `test_a_former_place_that_lost_its_head_too_does_not_bring_back_its_key`, in `tests/bucket/test_traits.py`.
