# filter-01: `--if 'owner is missing'` holds for every record

State: fixed

Found by: a model that tested the command, before its release.

Showed: `'owner is missing'` and `'owner not missing'` matched every record, with no warning. As a patch's condition, either let anyone take a claimed issue.

Cause: They were read as tests of the fields `owner is` and `owner not`, which no record has.

Fix: Before `missing`, a name with spaces must be in double quotes.

Test: `tests/queries/test_questions.py`.
