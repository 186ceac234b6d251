# recover-21: a checkout of a lost recovery takes the next one for a rewind

State: fixed

Found by: a seeded test of chained recoveries, at 2 of 1,500 seeds.

Showed: A recovered store was lost whole, and was recovered again from a checkout that had slept through the first
recovery. When `head` was then lost, `recover` in a checkout of the first exited 0 without that checkout's own saved
writes.

Cause: Both recoveries had jumped by about a billion, so the second one's lineage passed for a rewind of the first's.

Fix: A rewind keeps the record of lineages that a recovery writes, so salvage now compares that.

Cost: Crossing a rewind in a store that has been recovered restores its snapshot twice. Two recoveries by 0.2.0 have no
such record.

Test: `tests/copies/test_repeated_disasters.py`.
