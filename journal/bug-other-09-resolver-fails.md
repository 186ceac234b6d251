# other-09: resolver fails

State: open

Found by: the `connector` tester, a model.

Showed: If DNS fails before a process's first renewal, it loses its lease, though its reads work.

Cause: Renewals have their own client, and `twin` in `bucket/s3.py` does not give it the addresses that are already
known.

No fix has been made. Meanwhile: Use a caching resolver.

Test: `test_a_lease_outlasts_a_resolver_that_fails`, in `tests/known_issues/`, expected to fail.
