# last-01: an unfinished `recover` in a checkout that is behind blocks a better one

State: partly fixed

Found by: a tester of the last fixes, a model.

Showed: After an interrupted `recover` in a checkout that was behind, the checkout that was ahead was refused. Following
the error's advice dropped its saved writes.

Cause: The fix of salvage-01 counted a recovery's snapshot as left out by its date alone.

Fix: Such a snapshot keeps the digest, log size and time of the position that it was made from. It is passed over if the
local copy came through that position. Judging by the records instead was tried, and missed deletes: see rescue-07.

Still open: It cannot tell if the log is gone and the checkout is further ahead than the rounds that it keeps: 128, or
fewer if they pass 4 MiB. `recover` then still asks for `--discard`, and says to add it there.

Seeds 40 and 143 of `tests/copies/test_repeated_disasters.py` fail on this, under `DISASTER_SEEDS=250`. Its checkouts keep
4 rounds. In each, the place is emptied, and a recovery gives up in a checkout that is 12 or 13 rounds behind the next
one's. With 128 kept, all 250 seeds pass.

Test: `tests/copies/test_earlier_recoveries.py`, the first three. The rest is in
`tests/known_issues/test_open_recovery_refusals.py`.
