# loss-40: `init` and `doctor` pass a rule that expires the store

State: fixed

Found by: the `earlier` tester, a model.

Showed: Both accepted a bucket that would delete every object after 30 days.

Cause: Neither looked for a rule that expires current objects.

Fix: They read the rules, and the expiry that replies carry, which shows a rule that may not be read.

Cost: A new place under such a rule is refused.

Test: `test_the_rules_are_read` and `test_replies_give_away_a_rule_that_may_not_be_read` in
`tests/bucket/test_s3_lifecycle.py`.
