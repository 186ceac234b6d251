# lead-29: a runner that starts in an outage ignores SIGTERM

State: fixed

**Found by** a tester, a model, with no script. A developer, a model, then showed it on real processes.

**Showed.** `work` went on for 27 s after the signal, and exited 7.

**Cause.** Nothing listened for a drain until the first `sync` was over.

**Fix.** A drain ends that `sync`. An outage that begins in the few requests after it can still hold the runner for its timeout.

**Test.** `test_a_runner_that_starts_in_an_outage_ends_at_its_first_signal`.

Second fix: A drain ends the whole start. The test is
`test_a_runner_drains_in_an_outage_that_began_just_after_its_first_sync` in `tests/jobs/test_job_outages.py`.
