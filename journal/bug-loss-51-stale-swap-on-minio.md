# loss-51: stale swap on MinIO

State: open

Found by: the `suspects` tester, a model.

Showed: On MinIO, a write that is under way when `head` is deleted brings back an older log.

Cause: MinIO ignores `If-Match` for a missing key, and `swap` in `replica/replica.py` takes the reply as proof that it
replaced the version that it had read.

No fix has been made. Meanwhile: Stop all writers before deleting a store's objects.

Test: `test_a_stale_swap_does_not_bring_back_a_deleted_head`, in `tests/known_issues/`, expected to fail.
