# recover-22: a recovery can repeat the commit numbers of one that was lost whole

State: open

Found by: a seeded test of chained recoveries, and the model that checked its changes. It was shown in the simulation
only. 0.2.0 has it too.

Showed: A store was recovered from a checkout that was 20 s behind, took a write, and was lost whole. A second recovery,
from a checkout that never saw the first, started 1,012 numbers lower. The lost write's number was then given to another
commit, and `sync(to=)` for it succeeded. Until then that call times out. The first recovery's checkouts do diverge.

Cause: `resets/recovery.py` jumps by a billion, and by the milliseconds since its checkout's last round. So a checkout
with a later last round jumps less, and two lost recoveries have jumped by two billion. Nothing is left to show either.

Tried: Starting no lower than the date in milliseconds. That mends a single lost recovery of a store that had never been
recovered. It does not mend two in a row, and cannot mend a store whose numbers are already above the date. It also makes
every recovered store's numbers over a trillion, and leaves no margin for one that commits over 1,000 times a second. It
was not kept, but is worth having once it has been tested beside 0.2.0.

A full fix needs a floor that rises by a billion between any two recoveries. Rounds have 15 digits in names, so over
a century the date could give such a step only about once an hour.

Meanwhile: Recover in a checkout that has seen the last recovery. Otherwise, drop the commit numbers, versions and
generations that were kept outside the store.

Test: `tests/known_issues/test_open_recovery_numbers.py`, expected to fail.
