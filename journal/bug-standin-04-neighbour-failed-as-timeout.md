# standin-04: a job is timed out for a neighbour that kept the GIL

State: open

Found by: a tester, a model.

Showed: While one callable keeps the GIL past the TTL, another of that runner can be failed for its `timeout`.

Cause: The stand-in times out every overdue callable by the wall clock, and cannot tell the culprit. It came with the
fix to job-10.

No fix has been made. Meanwhile: Define jobs that keep the GIL as commands.

Test: none. It was shown on real processes, and has not yet been staged in a test.
