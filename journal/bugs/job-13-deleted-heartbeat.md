# job-13: a deleted heartbeat lets a second holder start at once

State: fixed

Found by: the suspects tester, a model.

Showed: A waiter that had found no heartbeat a TTL earlier took over at once when a live holder's was deleted.

Cause: A watcher counted from an absence, which no swap can test: a renewal may have come and been deleted between two
looks.

Fix: Only a version is ever revoked. Where there is none, a watcher writes a marker and counts from that, so a later
renewal or deletion makes its swap fail. A holder writes its own marker after 2 s, so that its first renewal seldom
meets another's.

Tried: Counting from the first sight of the grant, if the bucket's date said that no renewal could have been sent yet. With a date that had gone back, a
deletion then still gave two holders, so the count now always begins at the marker. At a TTL of 30 s, a holder that dies at once is replaced after 33.4 to 34.2 s, where it
took 30.8 to 32.0. With half of all requests failing, it takes 33.5 to 37.8 s, where it took 30.8 to 37.2 (16 runs each, on the virtual bucket).
In an earlier trial of this rule under such failures, 4 of 50 takeovers came later than was then promised.

Cost: A PUT for each lease that lasts over 2 s, and a DELETE for those that end before their first renewal. At a short
TTL, a holder that dies at once is replaced up to 3 s later. If no marker can be written, the TTL counts from when one
can. A 0.2.0 watcher still counts from an absence.

Test: `test_a_heartbeat_that_came_and_was_deleted_between_two_looks_gives_no_second_holder` and
`test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder`, and
`test_a_deleted_renewal_gives_no_second_holder_though_the_buckets_date_has_gone_back`, in `tests/leases/test_lease_guards.py`.
