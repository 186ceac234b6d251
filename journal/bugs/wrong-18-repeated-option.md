# wrong-18: a repeated option keeps only its last value

State: fixed

Found by: the `earlier` tester, a model.

Showed: `job list --state failed --state lost` left out failed jobs, with exit 0.

Cause: The parser let a later value replace an earlier one.

Fix: A repeated option adds up, or is refused.

Cost: A script can no longer override an option by repeating it.

Test: `test_a_repeated_option_adds_up_or_is_refused` and `test_lists_add_up_and_the_same_value_may_be_repeated` in
`tests/cli/test_cli_parsing.py`.
