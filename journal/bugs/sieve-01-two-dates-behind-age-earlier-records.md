# sieve-01: writes made while two dates are behind make all earlier records look that old

State: fixed

Found by: mixed seed 283 of the simulation.

Showed: While a writer's date was an hour behind, and the bucket's a month, records with a `keep` of 10 s went after 4 s.
In a smaller case both dates are a month behind for three writes. An hour after they are put right, `gc` deletes a record
with a `keep` of 14 days, which was written just before, under right dates. Both were on the virtual bucket.

Cause: `commit_surely_made_by` takes the newest round that is dated early enough, and every earlier commit counts as at
least that old. The guard of [loss-72](loss-72-two-dates-ahead-expire-records.md) doubts the leap back to the true date only for
an hour, and only if it is of over two hours. The guarantees assume that this does not happen, but a server on its
writer's machine shares its clock.

Tried: The index kept the latest date on which both clocks had agreed, and no round was dated before it. That closed the
smaller case. But after three writes with both dates 3,000 days ahead, a new record with a `keep` of 10 s was still there three
hours later, and nothing would end that for 3,000 days. Which side of a step back is wrong cannot be told.

Fix: Except at Amazon, clocks since boot must have counted the age too. See [Counted ages](../counted-ages.md).

Test: `test_writes_made_while_both_dates_are_behind_do_not_age_earlier_records` in
`tests/maintenance/test_counted_ages.py`. Seeds with expiry now take every kind of wrong date, and both dates together.
