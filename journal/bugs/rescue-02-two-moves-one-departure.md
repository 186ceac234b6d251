# rescue-02: a rollback to between two moves leaves two stores live

State: fixed

Found by: a tester of the fixes, a model.

Showed: In a checkout that had followed both moves at once, `recover` exited 0, and both places took writes.

Cause: The checkout had noted only the first place, and the fix of admin-10 did not follow its forwarding address.

Fix: It follows each one on the same server.

Cost: None known.

Test: `test_a_rollback_to_between_two_moves_that_a_checkout_followed_at_once_does_not_leave_two_live`, in
`tests/copies/test_recovery_surveys.py`.
