# quince-04: a recovery can still take a former place's KMS key

State: fixed

Found by: the tester `quince`, a model.

Showed: If that place had lost `head` too, it did so silently in two cases of three. This is what is left of nutmeg-06.

Cause: A place that had lost its `head` was taken for the store's last, and its `traits` for the newest.

Fix: Nothing is ranked any more. A recovery [asks](../used-places.md) if any two settings that it finds disagree.

Test: `test_a_former_place_does_not_bring_back_its_key`, and those before it, in `tests/bucket/test_traits.py`.
