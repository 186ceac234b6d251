# nutmeg-04: a rehearsal's purge of the cache stood for the store's

State: fixed

Found by: the tester `nutmeg`, a model.

Showed: On a machine that had rehearsed a recovery, juniper-04 was back for good.

Cause: The cache's note was by the store's id, which a rehearsal shares, and a rehearsal's rounds are far higher.

Fix: It is by lineage too.

Test: `test_a_rehearsals_purge_does_not_stand_for_the_stores`, in `tests/local/test_cache_purges.py`.
