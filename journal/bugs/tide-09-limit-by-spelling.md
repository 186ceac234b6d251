# tide-09: `limit_by` takes 1 and 1.0 for different groups

State: open

Found by: the tester `tide`, a model.

Showed: Two such jobs ran at once under `limit = 1`.

Cause: `Limit.gate` hashes the value's spelling.

Fix: None was tried. Hash a normal form, and move the stored permits and lines of groups whose hash changes.

Test: `tests/known_issues/test_open_job_terms.py`.
