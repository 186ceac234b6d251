# fetch-07: a combiner whose fetches stall fails another's job

State: fixed

Found by: the simulation on demand.

Showed: Two of a combiner's fetches took 14 s. It went on making rounds, without the writes that needed those records. A far job's write
ran out of time before its writer felt ignored for long enough to take over, so the job failed, though its own link was sound.

Fix: A combiner that keeps others waiting for a stalled fetch gives way, as a deaf one does. The same write then landed in 3.4 s.
Everyone's fetches may be as slow, so it does that once a minute at most. In a crowd, ignored writers still have to take over.

Test: `tests/on_demand/test_on_demand_writes.py`.
