# hang-41: where a missing key gives 412, a lease with a deleted heartbeat never ends

State: fixed

Found by: a tester, a model.

Showed: On such a server, a dead holder's lease of 10 s could not be taken after 80 s.

Cause: The wait started again only if the swap got a 404. After a 412, the watcher kept trying to replace the deleted
version.

Fix: If the read before or after the swap finds no heartbeat, the watcher writes a marker and counts from that. The
lease is now taken after 20 s.

Cost: None.

Test: `test_a_lease_whose_heartbeat_was_deleted_ends_where_a_swap_of_a_missing_key_gets_412`, in
`tests/leases/test_lease_guards.py`.
