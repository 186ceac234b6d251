# leak-18: shared output shows passwords in ordinary connection strings

State: fixed

Found by: a tester, a model.

Showed: Six spellings were not masked: JSON with a space before the colon, libpq's with spaces, ADO.NET's with `&`,
ODBC's in braces, and those of Go's MySQL driver and Oracle.

Cause: One pattern ended a value at the first character that ends it in any syntax.

Fix: A value is masked as each syntax would read it, and the forms with the password before the host have their own
patterns.

Cost: The settings that follow an unquoted password in the same string may be masked with it.

Test: `test_a_password_is_masked_in_each_kind_of_connection_string` in `tests/jobs/test_job_masking.py`.
