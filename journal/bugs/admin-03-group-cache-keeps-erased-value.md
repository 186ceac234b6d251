# admin-03: an erased value stays in the cache of a shared checkout's other member

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: If one member synced first after an erasure, the value stayed in the other's cache.

Cause: The checkout noted that it was purged, though only one user's cache had been.

Fix: Each cache that is purged leaves a flag in `.bucketlog/purged/`. A process that finds only other caches' flags
purges its own.

Cost: One more listing of a folder for each process, once history has been dropped.

Test: `test_an_erasure_reaches_the_cache_of_a_member_who_was_not_first_to_see_it`, in
`tests/checkout/test_group_checkouts.py`.
