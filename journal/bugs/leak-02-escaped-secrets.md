# leak-02: escaped passwords, and the one in a URL, are shared unmasked

State: partly fixed

Found by: the `earlier` tester, a model.

Showed: A shell's trace, a traceback or a JSON line gave a password away, as did `DATABASE_URL`.

Cause: The masker knew only the exact values of variables with a secret's name.

Fix: It knows each secret's escaped spellings, and finds passwords inside any variable. See
[secrets](../secrets.md#escapes).

Cost: With an awkward password, masking fell from 700 to 50 MB/s in single runs.

Test: `test_a_secret_is_masked_however_it_is_escaped` and `test_a_password_inside_any_variable_is_masked` in
`tests/jobs/test_job_masking.py`.

Still open: A secret from a file or a job's arguments, or in Base64, is shared unmasked. Nothing more was tried. Base64
could be one more spelling. The others would have to be declared. The test of this is in
`tests/known_issues/test_open_exposed_values.py`.
