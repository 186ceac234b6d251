# slots-01: the slot before a mark is wrong at a change of clocks, for six fields

State: fixed

Found by: a developer, a model, from the code.

Showed: `cron.previous_slot` named the second pass of a repeated hour, or passed over a slot in a skipped one.
`Standing.last_run` uses it.

Cause: Going forwards, a fixed time was worked out from five fields, and going backwards from six.

Fix: Both use `_at_fixed_times`.

Test: `test_the_slot_before_each_is_the_one_that_ran_through_a_change_of_clocks`.
