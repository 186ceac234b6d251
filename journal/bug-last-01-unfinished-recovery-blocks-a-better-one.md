# last-01: an unfinished `recover` in a checkout that is behind blocks a better one

State: open

Found by: a tester of the last fixes, a model.

Showed: After an interrupted `recover` in a checkout that is behind, the checkout that is ahead is refused. Following
the error's advice drops its saved writes.

Cause: `resets/left_out.py` counts a recovery's snapshot as ahead by its date alone. It came with the fixes to salvage.

No fix has been made. Meanwhile: Run `recover --discard` in the one that is ahead, and never go back to the other.

Test: `test_an_unfinished_recovery_in_a_checkout_that_is_behind_does_not_block_a_better_one`, in `tests/known_issues/`,
expected to fail.
