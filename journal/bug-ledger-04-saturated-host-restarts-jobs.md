# ledger-04: a runner whose jobs saturate its core loses their leases

State: open

Found by: a tester, a model.

Showed: `work` ran 64 computing jobs on one core, 200 ms from the bucket, at the default TTL. Their leases lapsed again
and again, and in 3 runs of 4 an idle runner started some a second time. Each result was saved once. With 32 jobs none
lapsed.

Cause: Inferred, and not profiled. Each job has its own session, so the kernel gives the runner one share in 65, while
the runner's own work grows with its jobs.

No fix has been made. Meanwhile: Keep `-j` near the number of cores for jobs that compute, or raise `--ttl`.

Test: `test_a_runner_whose_jobs_fill_its_core_keeps_their_leases`, in `tests/known_issues/`, expected to fail. It shows
the lapse, at a TTL of 3 s.
