# job-13: a deleted heartbeat lets a second holder start at once

State: fixed

Found by: the suspects tester, a model.

Showed: A waiter that had found no heartbeat a TTL earlier took over at once when a live holder's was deleted.

Cause: A watcher counted from an absence, which no swap can test: a renewal may have come and been deleted between two
looks.

Fix: Only a version is ever revoked. Where there is none, a watcher writes a marker and counts from that, so a later
renewal or deletion makes its swap fail. A holder writes its own marker after 2 s, so that its first renewal seldom
meets another's. A marker that is seen before any renewal can have been sent counts from the first sight of the grant.
That much rests on the bucket's date, and a wrong one only lets a deletion matter again.

Tried: Counting always from the marker. With half of all requests failing, 4 of 50 takeovers then came later than
promised.

Cost: A PUT for each lease that lasts over 2 s, and a DELETE for those that end before their first renewal. At a short
TTL, a holder that dies at once is replaced up to 3 s later. If no marker can be written, the TTL counts from when one
can. A 0.2.0 watcher still counts from an absence.

Test: `test_a_heartbeat_that_came_and_was_deleted_between_two_looks_gives_no_second_holder` and
`test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder`, in `tests/leases/test_lease_guards.py`.
