# ahead-04: a recovery misses a write on a `head` that comes and goes during its swap

State: fixed

Found by: a model, while it tested [ahead-02](ahead-02-write-after-a-rival-round.md).

Showed: `head` was lost, with every trace of its last rounds. After the recovery's last listing it came back, took a saved write, and was lost again. Then the recovery's swap landed.

Cause: An end mark is named for the round before it, and the recovery could not know that round.

Fix: A recovery counts only once a listing that follows its swap shows just the segments that it had seen. See [the rules of recovery](../rules-of-recovery.md#the-last-listing-follows-the-swap).
A write of an older release that has no spare leaves no trace, so that stays an [assumption](../../docs/guarantees.md#recovery).

Cost: A recovery takes 2.5 s and one listing more, and 2.5 s for each place that it closes.

Test: `tests/copies/test_recoveries_ahead_of_spares.py`.
