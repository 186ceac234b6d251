# pier-02: `serve` runs reads of one key, and watches, one at a time

State: fixed

Found by: a tester, a model.

Showed: 400 current reads of one key took 42 s, and cost a lease. In an outage each watch held later calls for a whole
timeout.

Cause: The fixes of wrong-46 and wrong-47 gave reads turns, and each asked the bucket only in its turn.

Fix: A queued read brings the copy up to date once the writes before it have ended, and takes its turn only at the copy.
Reads of keys outside a watch's prefix, and leases of different names, do not wait. served-01's fix had let a lease's
holder queue 4 GB, so its large calls are now refused beyond 128 MiB. To stop reading there would have cost it the
lease.

Cost: Those refusals. Reads of history, `status`, `leases`, `jobs.logs` and a `sync` with `to` still ask the bucket in
their turn, and later reads wait for them.

Test: `test_ordered_reads_share_their_trips` and its neighbours in `tests/cli/test_rpc.py`.

Second fix: In an outage, each of those reads held up the next for a whole timeout. Now their timeouts count from their
arrival, if `head` could not be read in all that time.

Test: `test_reads_of_leases_wait_out_an_outage_together`, in the same file.
