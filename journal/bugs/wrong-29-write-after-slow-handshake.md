# wrong-29: a holder's write left after its TTL

State: fixed

Found by: the `suspects` tester, a model.

Showed: With a TTL of 3 s, no renewal and a slow TLS handshake, the PUT's first byte left 3.8 s after the grant. It was
saved, since nobody had taken the lease.

Cause: The deadline was checked when the round or post was built. The request then waited for traits, keys and a
connection.

Fix: A swap or post that carries a fenced write checks the deadline again once it has its connection, with no wait
before its first byte. The swaps of `move` and `recover` under a lease still check only beforehand.

Cost: none known.

Test: `tests/leases/test_late_requests.py`.
