# wrong-73: `get --json`, piped to `import`, makes a record of an absent key

State: fixed

Found by: a tester, a model, on real processes.

Showed: The key was stored with the value `null`.

Cause: `import` ignored the line's version of 0.

Fix: A `null` with version 0, or with `"deleted": true`, is refused. Skipping it would leave an older record of that key in place.

Test: `test_a_line_for_an_absent_key_is_no_record`.
