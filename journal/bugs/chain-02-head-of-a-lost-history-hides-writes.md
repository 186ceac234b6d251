# chain-02: a `head` that is put back from a lost history hides later saved writes from `recover`

State: fixed

Found by: the [chains of disasters](../chains-of-disasters.md).

Showed: The recovery exited 0 without 10 saved writes that the bucket held.

Cause: A sound `head` was trusted to show every newer round. And the date of a spare that a reader had stored again passed for an earlier recovery's opening.

Fix: Only a copy's `head` is trusted so, and no segment gives that date.

Test: `test_a_head_that_is_put_back_from_a_lost_history_hides_no_write_of_the_one_that_replaced_it`.
