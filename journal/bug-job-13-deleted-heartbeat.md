# job-13: deleted heartbeat

State: open

Found by: the `suspects` tester, a model.

Showed: Deleting a heartbeat can give a lease a second holder at once.

Cause: In `leases/expiry.py` a missing heartbeat counts as one that was never written, so a waiter that first looked a
TTL ago takes over.

No fix has been made. Meanwhile: Never delete objects under `leases/`.

Test: `test_a_deleted_heartbeat_gives_no_second_holder`, in `tests/known_issues/`, expected to fail.
