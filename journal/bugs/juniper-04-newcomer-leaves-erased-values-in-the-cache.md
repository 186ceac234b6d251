# juniper-04: a checkout that joined after an erasure left the value in its machine's cache

State: fixed

Found by: the tester `juniper`, a model. 0.3.0 has it too.

Showed: A checkout synced a value and was deleted, or its join was interrupted. After the erasure, a new join, `sync`, `follow` and
`gc --keep-history 0` on that machine all left the value in the cache.

Cause: The cache was purged along with a checkout's own files, and a new checkout has none to purge.

Fix: The cache notes, for each store, the round through which it has been purged. A checkout that is further on purges it.

Not chosen: A purge by every new checkout. Throw-away runners would keep emptying the log that their neighbours share.

Cost: On a machine of throw-away checkouts, the cache's unused files now go once after each collection that drops history, as on any other.

Test: `tests/local/test_cache_purges.py`.

A wrong guess: that a part would outlast the purge while a closed neighbour linked to it. It went, since the machine's replaced offer named it.
