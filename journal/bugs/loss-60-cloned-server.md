# loss-60: cloned server

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: A clone of the server's disk took writes and granted leases beside the original.

Cause: A copy was told by its objects' dates, which a clone keeps. A first fix asked the checkout's last endpoint, and so
missed a checkout that had none, or could not reach it.

Fix: The store [lists its endpoints](../endpoints.md), and any other is refused unless it is shown to be the same server.

Limit: A clone under a listed name cannot be told, by the argument there. It is among the guarantees' assumptions.

Cost: A name for the server that new checkouts use must be added once.

Test: `tests/copies/test_clones.py` and `tests/copies/test_endpoints.py`.

Still open: A clone under a listed name takes writes and grants leases. [No client can tell
it](../endpoints.md#what-cannot-be-told) from an idle original. `init` could refuse to list a loopback name unasked,
which was not tried. For an alias, see rows-01. The test of this is in `tests/known_issues/test_open_second_stores.py`.
