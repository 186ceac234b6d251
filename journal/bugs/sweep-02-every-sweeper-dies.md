# sweep-02: a dead holder's lease ends late if every sweeper dies with it

State: open

Found by: a tester of the fixes, a model, in the simulation.

Showed: A dead holder's lease should end within its TTL and 5 s. Of twelve runners, those with the lowest ranks were killed at once, the holder among them.
These are the seconds until the lease ended, in five seeds, without and with the fix of [sweep-01](sweep-01-a-sweeper-misses-an-outage.md).

| Killed | TTL 5, without | TTL 5, with | TTL 30, either |
|---|---|---|---|
| 1 or 3 | 5 to 6 | 5 to 6 | 29 to 31 |
| 11 | 7 to 22 | 7 to 33 | 29 to 47 |

Cause: A runner far back in line does not sweep. It takes a seat at its first check after the seats have been silent for 15 s, and then gives a reprieve.
In a large fleet, the last in line check only every five minutes.

Why it is open: It is only a delay. To avoid it, every runner would have to look every few seconds, which is the cost that the election saves. No other fix was tried.

Test: `test_a_dead_holders_lease_ends_in_time_though_every_sweeper_died_with_it`.
