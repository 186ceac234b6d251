# hang-05: a moment without a spare descriptor ends following or compaction

State: fixed

**Found by:** the `leads` tester, a model.

**Showed:** A `watch` went silent, and a `follow` no longer compacted or erased.

**Cause:** Starting a thread or loading a module raises `OSError`, and the loops caught only bucketlog's own errors.

**Fix:** A poll turns it into `DiskError`, which waiters are told, and is tried again. Compaction, the machine's news
and fetching ahead go on after it.

**Cost:** None known.

**Test:** `tests/replica/test_persistence.py`, the two tests of descriptors.

Later: The same harm came by another way: apis-04.
