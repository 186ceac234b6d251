# tide-01: a yes at `apply`'s prompt agrees to rules that it never showed

State: fixed

Found by: a tester, a model.

Showed: While the prompt waited, a teammate gave a prefix "forever", or `bucketlog.toml` changed. The yes pruned that
rule, or applied the new file, and records expired that the prompt had not named.

Cause: The command turned the yes into `allow_expiry=True` for a second call, which read the file and the rules again.

Fix: It reads the file once, and passes on the changes that it showed. The plan that is committed must have the same rules, before and after, if
it needs agreement at all. Otherwise it is a `Conflict`, and nothing is changed.

Cost: A teammate's change to any rule during the prompt means running it again.

Test: `test_a_yes_covers_only_the_rules_that_were_shown` in `tests/cli/test_cli_expiry.py`.
