# fetch-22: a join on demand downloads the whole queue of waiting jobs

State: open

Found by: its author, a model.

Showed: A join should download under 2 MB. These are the bytes of a join and an open in the simulation, just after a base, once each:

| Waiting jobs | Default ids | Ids of 32 random hex digits |
|---|---|---|
| 1,000 | 0.07 MB | 0.05 MB |
| 40,000 | 0.60 MB | |
| 60,000 | | 1.41 MB |
| 140,000 | 2.05 MB | |

So 2 MB is passed at about 135,000 jobs, or by extrapolation 85,000 with those random ids. Jobs' arguments are not downloaded.

Cause: Queues lie in `LIVE_RANGES`, which every checkout holds. A fix would fetch a queue's front on demand.

Why it is open: A waiting job's key has its id and not its place, so finding the front means reading the whole queue. The fix needs new keys for
the ledger, with an upgrade, and runners' reads that may wait for a fetch. That is much mechanism for 2 MB, at a backlog of over six hours of a
large fleet's jobs. It was not tried.

Test: `test_a_join_on_demand_does_not_grow_with_the_waiting_jobs`.
