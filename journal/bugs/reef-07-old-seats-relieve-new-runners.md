# reef-07: brief runners of 0.3.0 keep a dead holder's lease from ending

State: fixed

Found by: a tester, a model.

Showed: With one of three lanes of brief runners on 0.3.0, a lock with a TTL of 30 s was open after 150 s.

Cause: A seat of 0.3.0 has no `watching_since`. That was read as 0, so each newcomer seemed to have watched for longest,
and the runner that was staying left.

Fix: A seat without that field relieves nobody.

Cost: In a mixed fleet, several brief runners may stay for one lease.

Test: `test_the_seat_of_an_older_release_relieves_no_runner` (removed in 01bb85a5) in `tests/jobs/test_job_throw_away_runners.py`.
