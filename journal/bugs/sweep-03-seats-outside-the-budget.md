# sweep-03: every runner reads the sweepers' seats every 2 s, outside the poll budget

State: fixed

Found by: a developer, a model, by arithmetic. It came with the fix of [sweep-02](sweep-02-every-sweeper-dies.md), and was in no release.

Showed: While a lease is open, that is 700 GETs a second for 1,400 runners. These were counted for 120 runners on the
virtual bucket, one run each, with the beacon's threshold lowered. Then the holder and all but three runners were killed.

| Polls every | Reads of the seats a second | All PUTs a second | Seconds until the lease ended, of 35 allowed |
|---|---|---|---|
| 1 s, before the fix | 59 | 2.6 | 26 |
| 1 s | 5.5 | 4.6 | 26 |
| 1 s, runners with `--max-jobs` | 2.0 | 4.5 | 34 |
| 2 s | 5.9 | 4.7 | 34 |
| 3.7 s | 35 | 5.3 | 24 |

Cause: Any runner may be the only survivor, so each must hear every few seconds that someone else is watching.

Fix: It now hears that from its polls. Once the census counts 400 checkouts, and unless the seated ranks show that few
runners are in line, the first sweeper commits a dated record every second. A runner reads the seats only if that *beacon*
is 3.2 to 4 s old, and then stands in at once if no seat is under 2 s old. So it still does within 4 s of the last death.
The dates only say when to look, and the takeover's proof is unchanged.

Not chosen: Slower reads far back in line, which is sweep-02 again. Sharing reads within a machine, which does nothing for
containers. Counting the reads in the budget, which would slow everyone's polls.

Cost: In such a fleet, a small system commit each second while a lease is open. A machine whose date is behind the first
sweeper's looks that much later. Where polls are over 2 s apart, as for 4,000 machines with no mirror, the beacon is often
too old as it arrives, and runners read the seats as before. No design avoids that: to notice within 5 s, each machine
must ask that often.

Test: `tests/leases/test_sweepers_of_a_large_fleet.py`.
