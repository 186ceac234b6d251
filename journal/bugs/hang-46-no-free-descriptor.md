# hang-46: with no free descriptor, calls raise a raw `OSError`

State: open

Found by: a tester, a model.

Showed: `jobs.submit`, `log`, `get_at`, `leases`, `snapshot`, `status` and `revert` raised it, in place of one of
bucketlog's errors.

Cause: Each imports modules on its first use, and an import must open files.

Tried: No fix.

Left to try: Turn that failure into one of bucketlog's errors, in one place that every call passes.

Test: In `tests/known_issues/test_open_raw_errors.py`.
