# fences-02: a process pool's work hands no lease on

State: open

Found by: the tester of the fixes to fences, a model.

Showed: Programs and threads that a process pool's work starts may not be fenced.

Cause: The worker has the leases only in a context variable, and never wraps the standard library.

No fix has been made. Meanwhile: Write from the work itself.

Test: `test_a_program_that_a_process_pools_work_starts_is_fenced`, in `tests/known_issues/`, expected to fail.
