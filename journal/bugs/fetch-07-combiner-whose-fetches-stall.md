# fetch-07: a combiner whose fetches stall fails another's job

State: fixed

Found by: the simulation on demand.

Showed: Two of a combiner's fetches took 14 s. It went on making rounds, without the writes that needed those records. A far job's write
ran out of time before its writer felt ignored for long enough to take over, so the job failed, though its own link was sound.

Fix: A combiner that keeps others waiting for a stalled fetch gives way, as a deaf one does. The same write then landed in 3.4 s.
Everyone's fetches may be as slow, so it does that once a minute at most.

A crowd's combiner was at first left out, since each of many cold caches might give way before its first fetch had ended. It now gives way
only if a fetch has succeeded in its term, and none has lately. Otherwise ignored writers still take over. Here 80 simulated writers on demand
wrote without a pause at S3's latency, for 20 s after the fault began. Each cell has the longest write of two seeds, in seconds.

| Writes to a random key | Fault | By takeover | Giving way |
|---|---|---|---|
| 1% | The combiner's fetches hang | 14.6, 8.3 | 2.5, 2.9 |
| 10% | The same | 5.8, 7.3 | 2.8, 2.9 |
| All | The same | 5.7, 5.8 | 3.2, 3.3 |
| 10% | Each of everyone's fetches takes 0.7 s longer | 4.5, 5.4 | The same, with no handover |

Test: `tests/on_demand/test_on_demand_writes.py`.
