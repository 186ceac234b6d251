# again-04: a block in a forked worker hands no lease on

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A lease that a forked pool worker takes may not fence a `Process` that it spawns.

Cause: The worker still counts as starting a pool, if its parent had taken a lease. It came with the fixes to fences.

No fix has been made. Meanwhile: Write from the work itself.

Test: none. It was shown on real processes, and has not yet been staged in a test.
