# juniper-06: a home that was rolled back to the middle of its move was not closed

State: fixed

Found by: the tester `juniper`, a model. 0.3.0 has it too.

Showed: `recover --to` exited 0 and left that place open. `recover` in another checkout then started a second live store there.

Cause: The place's `head` was the placeholder of a copy that is under way, and no such place was closed, even if it was the home.

Fix: Only a copy that is known to have another home is left open.

Test: `test_a_recovery_elsewhere_closes_a_home_that_is_rolled_back_to_before_it_opened`, in `tests/copies/test_former_places.py`.
