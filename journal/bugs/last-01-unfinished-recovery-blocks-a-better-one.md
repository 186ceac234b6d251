# last-01: an unfinished `recover` in a checkout that is behind blocks a better one

State: fixed

Found by: a tester of the last fixes, a model.

Showed: After an interrupted `recover` in a checkout that was behind, the checkout that was ahead was refused. Following
the error's advice dropped its saved writes.

Cause: The fix of salvage-01 counted a recovery's snapshot as left out by its date alone.

Fix: Such a snapshot keeps the digest, log size and time of the position that it was made from. It is passed over if the
local copy came through that position. Judging by the records instead was tried, and missed deletes: see rescue-07.

That could not tell once the checkout was further ahead than the rounds that it keeps. So a recovery now
[states its origin](../origins.md), which gives the commit at which to compare the records, as for a backup.

Limit: `recover` still asks for `--discard` if one of the snapshot's newest records is gone from the checkout that is
ahead. Either it was written and then deleted, or it was written in a history that this checkout never had. With the rounds
gone, both leave the same bucket and the same copy, and in the second a saved write would be dropped. So it refuses.

Test: `tests/copies/test_earlier_recoveries.py`, the first three, and `tests/copies/test_origins.py`.
