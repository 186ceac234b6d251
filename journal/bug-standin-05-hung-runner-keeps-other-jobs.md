# standin-05: a runner that hangs with the GIL keeps its other jobs for ever

State: open

Found by: a tester, a model.

Showed: If a callable hangs with the GIL, its runner's other jobs stay `running` and are never taken over.

Cause: The stand-in keeps all of the runner's heartbeats, without limit. It came with the fix to job-10.

No fix has been made. Meanwhile: Kill the runner.

Test: none. It was shown on real processes, and has not yet been staged in a test.
