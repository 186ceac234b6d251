# loss-50: lost head

State: open

Found by: the `suspects` tester, a model.

Showed: If `head` is deleted and the last writer's checkout is lost, `recover` lacks the newest writes.

Cause: Rounds stay only in `head` until there are `seal_bytes` of them, even after their writer has closed.

No fix has been made. Meanwhile: Keep `follow` running on a second machine, and recover from there.

Test: `test_saved_writes_outlive_head_and_their_checkout`, in `tests/known_issues/`, expected to fail.
