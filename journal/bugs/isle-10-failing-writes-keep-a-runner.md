# isle-10: an outage of writes keeps a finished runner for three TTLs

State: fixed

Found by: the tester `isle`, a model. It was in no release.

Showed: `work --until-idle` stayed for 93 s, at a TTL of 30, to watch a dead holder's lease while its PUTs got 503.

Cause: The fix of reef-06 tested the bucket only with a read.

Fix: It tests a write too.

Test: `test_an_outage_does_not_keep_a_runner_that_has_finished` in `tests/jobs/test_job_throw_away_runners.py`.
