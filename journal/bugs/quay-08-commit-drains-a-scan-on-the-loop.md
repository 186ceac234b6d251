# quay-08: on demand, a blocking commit cannot take its keys from a scan

State: fixed

Found by: the tester `quay`, a model.

Showed: `db.commit(delete=db.scan(prefix).keys())` raised `NotFetched`.

Cause: The iterator was drained on the event loop, where a read cannot wait for a fetch.

Fix: The caller's thread lists it first.

Test: `test_a_blocking_commit_takes_its_keys_from_a_scan_that_must_fetch` in
`tests/on_demand/test_on_demand_interfaces.py`.

Second fix: The same goes for a lazy iterable that is no iterator. The test is
`test_a_blocking_commit_takes_its_keys_from_an_iterable_that_must_fetch`.
