# sound-01: jobs start late if the only writing machine's date is behind

State: partly fixed

Found by: the tester `sound`, a model.

Showed: With that date 60 s behind, a runner that started there ran its slots 60 s late. 7bad9cce ran them on time.

Cause: A regression from the fix of [cove-08](cove-08-wrong-date-vouches-for-itself.md). For an hour, rounds prove
nothing if all their builders found the bucket ahead. One slow machine looks just like a bucket that has jumped ahead.

Rejected: Undoing that fix, since an early start is worse than a late one.

Left to try: Counting `ahead_since` only once two machines have stated it. That gives cove-08 back to a store of one
machine.

Test: In `tests/known_issues/test_open_wrong_dates.py`.

Fix for delays: A runner [counts them out](../delays-between-two-dates.md), so they are late by at most 4%. The test is
`test_a_delay_is_counted_out_though_the_date_of_the_only_machine_is_behind`.

Still open: Slots, which cannot be counted out. With `ahead_since` gone, they wait for any runner's date that is behind by
under an hour, whoever else has written.
