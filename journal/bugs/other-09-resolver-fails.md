# other-09: a lease was lost to a DNS failure while reads worked

State: fixed

Found by: the `connector` tester, a model.

Showed: If DNS failed before a process's first renewal, it lost its lease.

Cause: Renewals have their own client, which did not know the addresses that the process had found.

Fix: A name's last addresses are kept for the whole process, in `bucket/http/host.py`.

Cost: none known.

Test: `test_a_twin_needs_no_resolver_for_a_name_that_the_process_has_looked_up`, in
`tests/bucket/test_s3_connections.py`.
