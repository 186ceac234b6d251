# recover-22: a recovery can repeat the commit numbers of one that was lost whole

State: fixed

Found by: a seeded test of chained recoveries, and the model that checked its changes. 0.2.0 has it too.

Showed: A store was recovered from a checkout that was 20 s behind, took a write, and was lost whole. A second recovery,
from a checkout that never saw the first, started 1,012 numbers lower. The lost write's number was then given to another
commit, and `sync(to=)` for it succeeded.

Cause: A recovery jumped by a billion, and by the milliseconds since its checkout's last round. So a checkout with a
later last round jumped less, and two lost recoveries had jumped by two billion. Nothing is left to show either.

Fix: `recovery/numbering.py`. A recovery's commit is no lower than 100,000 for each second of the bucket's date since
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

Second fix: Release 0.4.0 kept the jump of a billion for the sake of 0.3.0, so the limit stood. Format 4 does without it: the date alone
gives the number, and `sync --to` needs the lineage in a recovered store. See [the rules of recovery](../rules-of-recovery.md).

What is left is an assumption. Under a wrong date, numbers and fencing tokens can repeat those of a recovery that was lost whole. Two such stores have the same
bucket, checkout and date, however many commits were lost, so no numbering can tell them apart.
