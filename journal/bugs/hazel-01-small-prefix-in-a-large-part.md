# hazel-01: short commands on demand never expire a small prefix of a large store

State: fixed

Found by: the tester `hazel`, a model.

Showed: Three records with a `keep` of 30 s, beside 1.2 MB of others, were still there after 102 s of puts from a checkout
on demand. A scan of them fetches 24 kB. So it was in 0.3.0.

Cause: `must_download` added up the whole size of each file that reaches the prefix, and one part holds up to 250,000
records. It also counted longer prefixes with rules of their own, which a sweep skips. For the same reason, a follower on
demand noted the due time of an empty prefix for ever.

Fix: If that sum is too large, the blocks of the sweep's ranges are measured in the files' indexes. A command fetches the
pieces of those that it lacks. On real processes the records were gone at 33 s, and at 32 s on MinIO.

Cost: While a large prefix is overdue, a command reads `head` and the manifest, and the root and up to two pages of each
file in which a range ends. Later commands there find those pieces in the cache.

Test: In `tests/maintenance/test_overdue_upkeep.py`, those that name a large part, prefix or layers.
