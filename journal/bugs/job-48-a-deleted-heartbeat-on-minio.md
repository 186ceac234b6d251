# job-48: on MinIO, a deleted heartbeat gives a lease two holders

State: fixed

Found by: a tester, a model.

Showed: A checkout had seen a heartbeat over a TTL earlier. When the living holder's was deleted, that checkout took the
lease at once.

Cause: Only the swap tested that the version seen was still there, and MinIO lets `If-Match` create a missing key.

Fix: A watcher first reads that version again, with a request that it sends after the TTL. By then the holder's deadline
has passed, whatever becomes of the swap.

Cost: One GET for each takeover by a sweeper.

Test: `test_a_deleted_renewal_gives_no_second_holder_where_a_swap_can_create_a_missing_key`, in
`tests/leases/test_lease_guards.py`.
