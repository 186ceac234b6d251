# fetch-21: a lost table of the newest snapshot fails reads on demand

State: fixed

Found by: its author, a model.

Showed: In the simulation, the newest layer's table was deleted. A new full checkout read its records, and one on demand raised `Unavailable`.

With the newest base's parts deleted instead, a new full checkout failed too. Only an existing one could mend the store.

Cause: A fetch knew only the checkout's snapshot.

Fix: A process on demand remembers the snapshots that need a lost or damaged file, and restores from the newest that does not. `snapshot --full` on demand
goes the same way, and checks its base against the log's digest. Becoming a full checkout was passed over, since one 404 would start a download of the store.

Cost: The log after the older snapshot is held in memory, so reads go back by at most 64 MiB of it. `snapshot --full` has no such bound.
A join whose manifest has just been collected may also start from the older snapshot.

Limit: An import's, a rewind's or a recovery's own files are in no log. Only a full checkout or a backup can replace them.

Second fix: An open view lacked the rounds between the older snapshot and its own, so it raised `Unavailable`. It now
takes those from the copy's tail, with the older tables.

Test: `tests/on_demand/test_lost_snapshots.py`.
