# aspen-05: a read between two writes of its key holds up a whole `serve` connection

State: open

Found by: the tester `aspen`, a model, on real processes. It came with the line of writes.

Showed: A client sent `put`, `get` and `put` of each of 50 keys without waiting. That took 14.8 s, and 0.6 s in 0.4.0. A random mix of 600 gets and
puts over 200 keys took 2.3 s against 1.6. In a simulated outage, the calls for 20 keys took 1,230 s to fail, with a timeout of 30. No answer was wrong.

Cause: The read waits for the first write's end, and the second write for the read. Every later write of the connection must join the line
behind that one, and its timeout begins only then.

Tried: No fix. The read would have to answer at the first write's commit, so that the second need not wait for it. For the outage, a write's wait for
its turn must count against its timeout. It cannot simply give up early, since the next write would then pass those ahead.
Answering from the first write's own value is no general rule: it fails for a patch, a scan or a refused write, once the second write is on its way.

Test: `test_a_connection_shares_rounds_though_it_reads_each_key_between_two_writes` and
`test_an_outage_costs_such_a_connection_only_the_timeouts_of_one_key`, in `tests/known_issues/test_open_overruns.py`.
