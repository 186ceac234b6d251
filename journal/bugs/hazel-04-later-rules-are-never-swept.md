# hazel-04: brief programs swept the same first prefixes every time

State: fixed

Found by: the tester `hazel`, a model. 0.3.0 has it too.

Showed: With 30 rules, and only brief programs 100 ms from the bucket, 21 prefixes were never swept.

Cause: Due prefixes were taken in the order of their names, and the first were due again by the next program.

Fix: The longest overdue go first.

Test: `test_a_brief_program_begins_with_the_prefix_that_has_waited_longest`, in `tests/maintenance/test_expiry.py`.
