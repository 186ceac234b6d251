# last-01: an unfinished `recover` in a checkout that is behind blocks a better one

State: partly fixed

Found by: a tester of the last fixes, a model.

Showed: After an interrupted `recover` in a checkout that was behind, the checkout that was ahead was refused. Following
the error's advice dropped its saved writes.

Cause: The fix of salvage-01 counted a recovery's snapshot as left out by its date alone.

Fix: Such a snapshot keeps the digest, log size and time of the position that it was made from. It is passed over if the
local copy came through that position. Judging by the records instead was tried, and missed deletes: see rescue-07.

Still open: It cannot tell if the checkout is over 128 rounds ahead and the log is gone. `recover` then still asks for
`--discard`, and says to add it there.

Test: `tests/copies/test_earlier_recoveries.py`, the first three. The rest is in
`tests/known_issues/test_open_recovery_refusals.py`.
