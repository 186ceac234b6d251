# loss-51: stale swap on MinIO

State: fixed

Found by: the `suspects` tester, a model.

Showed: On MinIO, a write that was under way when `head` was deleted brought back an older log, without 40 saved puts.

Cause: MinIO ignores `If-Match` for a missing key, and the reply was taken as proof that the swap had replaced the version
that was read. No read before the swap can rule that out, and nothing outside `head` showed the lost rounds.

Fix: `replica/spares.py`. Except on Amazon S3, each round is also stored with `If-None-Match` under a name made from the
round before it. That comes before any of its writes is reported, and before a round is built on it. A second successor
finds the name taken: its write ends unknown, and `head` is replaced by a notice, so that nobody reads on from it.
`recover` then takes every saved round from the spares. If the whole prefix was deleted, the missing anchor and snapshot
keep the write from being reported.

Cost: On those servers, a write waits for one more round trip, and a command for two. On a local MinIO and a busy machine, a
lone put's median went from 8 to 15 ms to 14 to 24 ms, in four runs. Each round is one more object until collection.
Putting back an old `head` alone now takes a `recover`. A reader can see the stale `head` until a writer has
replaced it, and then diverges. Rounds that only an older release has handled have no spare.

Later: Testers found gaps and regressions in this fix: spares-01 to spares-05.

Test: `tests/replica/test_spares.py`, and `tests/replica/test_spares_on_minio.py` with a real server.
