# job-13: a deleted heartbeat lets a second holder start at once

State: partly fixed

Found by: the suspects tester, a model.

Showed: A waiter that had found no heartbeat a TTL earlier took over at once when a live holder's was deleted.

Cause: It took two sights of an absence, however far apart, for one version that had stood still.

Fix: An absence counts only while it is watched, with looks at most 10 s or a third of the TTL apart. Still open: a
heartbeat that is first written and then deleted between two such looks. The cure would be for each watcher to write a
placeholder, at a PUT for every short lease, or to count only from one written later, which breaks the promised time of
a takeover.

Cost: A `lock -n` that is run seldom watches for a whole TTL if the holder died before its first renewal.
`leases/observations` has one more optional field.

Test: `test_a_heartbeat_that_came_and_was_deleted_between_two_looks_gives_no_second_holder` in
`tests/leases/test_lease_guards.py`. The rest is
`test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder`, in `tests/known_issues/`, expected to fail.
