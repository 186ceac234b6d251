# loss-60: cloned server

State: fixed

Found by: the `suspects` tester, a model.

Showed: A clone of the server's disk took writes and granted leases beside the original.

Cause: A copy was told by its objects' dates, which a clone keeps. A first fix asked the checkout's last endpoint, and so
missed a checkout that had none, or could not reach it.

Fix: The store [lists its endpoints](../endpoints.md), and any other is refused unless it is shown to be the same server.

Limit: A clone under a listed name cannot be told, by the argument there. It is among the guarantees' assumptions.

Cost: A name for the server that new checkouts use must be added once.

Test: `tests/copies/test_clones.py` and `tests/copies/test_endpoints.py`.
