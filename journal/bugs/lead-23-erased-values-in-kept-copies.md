# lead-23: erased values stay in kept copies, and in a deleted checkout's cache

State: partly fixed

Found by: a model, as a [lead](../leads.md).

Showed: After an erasure, the value was in a copy that the checkout had set aside, and in the cache of a machine whose
checkout had been deleted.

Cause: Copies that are kept or set aside stay on purpose, since they may hold the only copy of a write. Only a checkout
on that machine cleans a cache.

Fix: An erasure names each copy that its checkout has kept or set aside. The manual excepts them, and deleting one could
lose a write.

Test: `tests/maintenance/test_second_passes.py`.

Still open: The cache of a machine with no checkout keeps the value. No fix exists: no process of the store runs there,
and none can reach another machine. The test of this is in `tests/known_issues/test_open_erasures.py`.
