# pier-01: a password with a doubled quote or a leading brace is shown

State: fixed

Found by: the tester `pier`, a model.

Showed: `password={k9}...` and `Password='a''b'` were no longer masked after the first fix of
[leak-18](leak-18-passwords-in-connection-strings.md). An escaped password had never been masked where a job printed it
by itself.

Cause: Only the first quoted reading of a value was taken, and it was not unescaped.

Fix: Every reading is masked, as written and unescaped.

Test: `test_a_password_is_masked_as_its_program_would_read_it` in `tests/jobs/test_job_masking.py`.
