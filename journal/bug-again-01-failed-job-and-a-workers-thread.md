# again-01: a failed job's lease stays with a worker's thread

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A thread that a process pool's worker started for a job that raised is refused in later jobs.

Cause: `leases/handing_on.py` gives the thread the first job's lease for good. It came with the fixes to fences.

No fix has been made. Meanwhile: Write from the work itself.

Test: none. It was shown on real processes, and has not yet been staged in a test.
