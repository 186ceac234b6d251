# loss-62: posted writes are confirmed in a store that was deleted

State: fixed

Found by: a tester, a model.

Showed: On MinIO, the whole prefix was deleted under four writers. Posted writes were confirmed for as long as the load lasted,
and `recover` called the store healthy.

Cause: A swap made `head` again. Only its swapper checked that the store was still there, and others only that the round had a spare.

Fix: [One gate](../waiting-for-spares.md#one-gate) confirms a round for everyone, and a failed look no longer passes it. `recover`
takes such a `head` for a broken store's, and stops it before it stores a new anchor.

Test: `test_no_posted_write_is_reported_once_the_whole_store_is_deleted`, in `tests/replica/test_spares.py`.
