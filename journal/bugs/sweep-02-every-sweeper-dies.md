# sweep-02: a dead holder's lease ends late if every sweeper dies with it

State: fixed

Found by: a tester of the fixes, a model, in the simulation.

Showed: A dead holder's lease should end within its TTL and 5 s. Of twelve runners, those with the lowest ranks were killed at once, the holder among them.
These are the seconds until the lease ended, in five seeds, without and with the fix of [sweep-01](sweep-01-a-sweeper-misses-an-outage.md).

| Killed | TTL 5, without | TTL 5, with | TTL 30, either |
|---|---|---|---|
| 1 or 3 | 5 to 6 | 5 to 6 | 29 to 31 |
| 11 | 7 to 22 | 7 to 33 | 29 to 47 |

Cause: A runner far back in line does not sweep. It takes a seat at its first check after the seats have been silent for 15 s, and then gives a reprieve.
In a large fleet, the last in line check only every five minutes.

Fix: Any runner may be the only survivor, so each must look every few seconds. It reads the seats every 2 s, which the seated refresh every 1.4 s. The first to find that none has changed takes
a further seat, and its own refreshing keeps the rest away. Changing seats also show that writes work, so it gives sweep-01's reprieve only if they stood still for over 3 s in the last minute.
A shorter gap would escape a seated sweeper too, since that tests the bucket only once a heartbeat is overdue.

Cost: While a lease is open, 100 sweepers make 50 GETs and 2.3 PUTs a second under `leases/`, where they made 1.5 and 0.6. A lone one makes 0.7 and 0.8, where it made 0.2 and 0.3. Listings are unchanged.
These were counted on the virtual bucket.

Test: `test_a_dead_holders_lease_ends_in_time_though_every_sweeper_died_with_it` in `tests/leases/test_sweeper.py`, `test_the_survivor_of_a_fleet_that_dies_at_once_ends_every_lease_in_time` in
`tests/jobs/test_job_throw_away_runners.py`, and `test_a_sweeper_that_stands_in_soon_after_an_outage_waits_for_a_holder` in `tests/leases/test_outages.py`.
