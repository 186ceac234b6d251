# hang-46: with no free descriptor, calls raise a raw `OSError`

State: fixed

Found by: a tester, a model.

Showed: `jobs.submit`, `log`, `get_at`, `leases`, `snapshot`, `status` and `revert` raised it, in place of one of
bucketlog's errors.

Cause: Each imports modules on its first use, and an import must open files.

Fix: `api/guards.py` wraps the API's calls, and turns that failure into a `DiskError`, on which `write_ids` works. One that
the program's own function raises passes unchanged.

Cost: One more frame in each call.

Test: `test_a_call_with_no_free_descriptor_works_or_raises_an_error_of_bucketlogs` in `tests/api/test_raw_errors.py`.
