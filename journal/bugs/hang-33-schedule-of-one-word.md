# hang-33: a schedule of one or two words ends in `IndexError`

State: fixed

Found by: a tester, a model.

Showed: `@reboot`, `@every 5m` and `daily` crashed `apply`, `work` and `doctor`.

Cause: Its hour was read before the library had counted its fields.

Fix: They are counted first. Eight seconds of random expressions, and a dozen odd zones, then gave no error but
`InvalidInput`.

Test: `test_a_bad_file_names_the_cause`.
