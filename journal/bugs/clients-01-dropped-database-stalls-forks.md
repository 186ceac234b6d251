# clients-01: after a database was dropped unclosed, every fork took 5 s

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** `Pool(12)` took 60 s, renewals stood still, and at a TTL of 10 s a job started twice. Each dropped database
also kept three descriptors.

**Cause.** Its loop was stopped but never closed, and a fork waits for each open loop to stand still.

**Fix.** The loop's own thread closes it.

**Cost.** None known.

**Test.** `test_a_database_that_is_dropped_closes_its_loop`.
