# ci-10: after an outage of writes, a runner regains its jobs too slowly

State: open

Found by: a run of CI.

Showed: In seed 150 with a mirror, all writes failed for 6 s, at a TTL of 3 s. A runner with three jobs needed 7 s more
to resume the first, among other writers. The other two were ended 10 s after the outage.

Cause: From the trace: it resumes one job at a time, and each such commit took longer than a TTL. Why the sweeper's
reprieve did not cover that was not traced.

Fix: None was tried.

Test: `tests/known_issues/test_open_job_terms.py` replays that seed. The search of seeds leaves out only that seed's
breach of that rule, an edit which nobody else has checked.
