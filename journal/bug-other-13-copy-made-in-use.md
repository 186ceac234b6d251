# other-13: copy made in use

State: open

Found by: the `local` tester, a model.

Showed: A copy of a checkout that was made while it was in use can be refused by `join`.

Cause: The copy's state names files that were made after their folder was copied, and `checkout/join.py` takes that
damage for an edit.

No fix has been made. Meanwhile: `join --set-aside`.

Test: `test_a_copy_made_while_a_checkout_catches_up_can_join`, in `tests/known_issues/`, expected to fail.
