# gale-15: a copied forwarding address lets `recover --to` start a second store

State: fixed

Found by: the tester `gale`, a model.

Showed: On a second server, the address led to an empty prefix, which passed for the lost store.

Cause: A place with a forwarding address was never judged to be a copy.

Fix: If the checkout's own place has one, and is not where it remembers the store, that home must be checked too.

Test: `tests/copies/test_outdated_recoverers.py`.
