# again-05: a forked pool's initializer is not fenced

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A process pool's initializer is not fenced.

Cause: The pool forks with the open blocks cleared. It came with the fixes to fences.

No fix has been made. Meanwhile: Write from submitted work.

Test: `test_a_forked_pools_initializer_is_fenced`, in `tests/known_issues/`, expected to fail.
