# wrong-52: a schedule's argument is rounded

State: fixed

Found by: a tester, a model.

Showed: 1234567890123456.789 reached its job as 1234567890123456.8.

Cause: `tomllib` was given no `parse_float`.

Fix: Jobs' tables are read with `read_fraction`. Settings other than `args` are times, and stay plain floats.

Cost: `apply` shows such a schedule as changed once.

Test: `test_a_schedules_arguments_keep_every_digit` in `tests/api/test_unchanged_values.py`.
