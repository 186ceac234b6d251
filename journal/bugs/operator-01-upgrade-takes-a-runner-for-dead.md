# operator-01: `upgrade` took a live runner for dead after failed reads

State: fixed

**Found by** the `operator` tester, a model.

**Showed.** After 35 s of 503s for `head`, or a 25 s outage, it went ahead without `--force`, and the runner's job
started again.

**Cause.** A holder counted as dead once a TTL had passed since its heartbeat's version was first seen. Elsewhere a swap
tests that. Here nothing did, and the time included failures.

**Fix.** A holder is dead only if listings a TTL apart show one version, with no gap between looks of over a third of
the TTL. Each look also shows that the bucket takes writes.

**Cost.** Each run watches a dead holder for a whole TTL, and makes one conditional PUT a second while it waits.

**Test.** `test_trouble_with_the_bucket_does_not_make_a_live_holder_look_dead`.
