# loss-72: two dates that leap ahead expire new records

State: fixed

Found by: a tester, a model.

Showed: With a machine's date and the bucket's a month ahead for 6 s, all 100 new records went, under a `keep` of 14
days.

Cause: Expiry lacked the guard that [loss-58](loss-58-two-dates-ahead.md) gave to collection and pruning.

Fix: It uses the same bound, `latest_believable`. A commit that was made since the silence is aged by the dates, and so
are all before it, or a short `keep` would stand still for an hour. A sweep that is held back commits its due time,
which ends the silence. `apply` still counts by the dates, since a yes must cover all that will go. Leaps of under two
hours, and dates that stay wrong for an hour, are still believed, which is what remains of loss-58.

Cost: After a silence of over two hours, expiry can be an hour later, or wait for the next `gc`.

Test: `test_two_dates_that_leap_ahead_expire_nothing_until_the_log_has_gone_on` (removed in 73c25172) and the next, in
`tests/maintenance/test_expiry.py`.

Second fix: A process that has itself seen both dates leap, by any amount, takes the leap off every age until the `keep`
or an hour has passed. The test is `test_a_process_that_sees_both_dates_leap_expires_nothing_early`.

Third fix: A reviewer, a model, saw that a checkout could show a leap to its next process. The copy's stamp already has
the boot clock and the date, so the state now keeps the last eight `leaps` between stamps. For the `keep` or an hour
after one, expiry goes by the date from before it. The test is
`test_a_checkout_that_was_used_before_both_dates_leapt_expires_nothing_early`.

Its cost: The stamp lacks the bucket's date. So if the machine's date was only put right, or its boot clock stood still
in a sleep, that checkout expires records late for as long.

Left at first: A checkout with no stamp from before the leap believes one of under two hours, so a record can go that much
early. A checkout also forgets a leap if 0.3.0 writes in it and, from reading, if it diverges, loses its state to
damage, or turns from a copy on demand into a full one. A file of their own could keep the leaps, which was not tried.
For a new checkout, or one whose machine has restarted, no fix exists. Take one run in which
a store is silent for 90 minutes, and one in which both dates leap by 90 minutes. A new checkout finds the same bytes
and the same dates in both. In the first, `gc` must delete a record that is kept for an hour, and so it does in the
second. A smaller bound than two hours would only move the line, and break the promise that expiry is late by at most a
tenth of the `keep`.

Last fix: All three guards are deleted. Except at Amazon, clocks since boot must have counted a record's age, so a new
checkout waits. That gives up the bound on lateness where no machine stays up. See [Counted ages](../counted-ages.md). The test is
`test_two_dates_that_leap_ahead_and_stay_expire_nothing_early`.
