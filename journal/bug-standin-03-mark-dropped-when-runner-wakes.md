# standin-03: a retry starts beside a timed-out thread that had kept the GIL

State: open

Found by: a tester, a model.

Showed: If a thread times out while it keeps the GIL, and then works on, a retry can start beside it.

Cause: The stand-in releases its lock on the job's code when the runner wakes, and the runner takes none of its own.

No fix has been made. Meanwhile: Define the job as a `command`.

Test: none. It was shown on real processes, and has not yet been staged in a test.
