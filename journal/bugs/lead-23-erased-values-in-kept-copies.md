# lead-23: erased values stay in kept copies, and in a deleted checkout's cache

State: open

Found by: a model, as a [lead](../leads.md).

Showed: After an erasure, the value was in a copy that the checkout had set aside, and in the cache of a machine whose
checkout had been deleted.

Cause: Copies that are kept or set aside stay on purpose, since they may hold the only copy of a write. Only a checkout
on that machine cleans a cache.

Fix: Nothing was tried. `gc` could name such copies.

Test: `tests/known_issues/test_open_erasures.py`.
