# vast-04: the whole large fleet with a mirror failed writes for minutes

State: open

Found by: [a run of the whole large fleet](../where-the-time-goes.md#with-a-mirror), at 32a94c38.

Showed: From 30 s after 5,600 runners began to work until the run's end, checkouts logged 24,000 failed writes, nearly all for a 503. Of those, 10,400 had an unknown outcome. The run's traces were lost, so its answers were not checked.

Cause: Not found. Half of the failures could not settle an earlier write, so we guess that settling kept the bucket over its limit. The hosts' cores were full, and the store still held the places in line of 2,480 checkouts that had been killed. So part or all of it may be the test's.
On [a new store of 500,000 records](../where-the-time-goes.md#on-a-new-small-store) and 42 hosts, only three writes failed.

Test: none, since it has shown only on thirty machines.
