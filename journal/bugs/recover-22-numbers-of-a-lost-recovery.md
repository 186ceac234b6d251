# recover-22: a recovery can repeat the commit numbers of one that was lost whole

State: partly fixed

Found by: a seeded test of chained recoveries, and the model that checked its changes. 0.2.0 has it too.

Showed: A store was recovered from a checkout that was 20 s behind, took a write, and was lost whole. A second recovery,
from a checkout that never saw the first, started 1,012 numbers lower. The lost write's number was then given to another
commit, and `sync(to=)` for it succeeded.

Cause: A recovery jumped by a billion, and by the milliseconds since its checkout's last round. So a checkout with a
later last round jumped less, and two lost recoveries had jumped by two billion. Nothing is left to show either.

Fix: `resets/numbering.py`. A recovery's commit is no lower than 100,000 for each second of the bucket's date since
2026, plus a billion for each recovery that its records have come through. Rounds keep their jump: they have only 48
bits, and the distance between two rounds is how a recovery tells a descendant from a rival.

Cost: A recovered store's numbers have 13 digits or more. A recovery by an older release, or under a date that is
behind, starts far below one that it never saw.

Limit: A checkout that missed two lost recoveries starts lower for 10,000 s after the second, and 10,000 s longer for each
further one. No numbering can close that. Its disk, the empty bucket and the date are the same however many recoveries
were lost, and however many commits each had, so its first number would have to exceed any that they could have reached.
Each jumps by a billion, and can follow the last within a second. The date would have to add a billion a second, which uses
up the 15 digits in names in 12 days.

So the number is not the commit's whole name. `sync(to=, lineage=)` takes the lineage that every saved write reports, which
is 64 random bits, and raises `HistoryGone` at once unless the log has that commit in that lineage. The limit on bare
numbers is among the guarantees' assumptions.

Test: `tests/copies/test_recovery_numbers.py`.

Still open: Within that limit, commit numbers and fencing tokens can repeat, and `sync --to` a bare number succeeds for
a lost write (wrong-15). Refusing a bare number in a store that was lost whole would end the second, and was not tried.
The test of this is in `tests/known_issues/test_open_rollbacks.py`.
