# salvage-07: a rotted output, trail or anchor blocks `backup` or `recover`

State: open

Found by: the tester of the fixes to salvage, a model.

Showed: On MinIO, a job's output, the trail or the anchor that has rotted on disk makes `backup` or `recover` exit 7 for
good.

Cause: MinIO answers 503 for such an object for ever, and copying passes over only one that is missing or arrives
damaged.

No fix has been made. Meanwhile: Delete a rotted output. Otherwise `recover --to` a new prefix.

Test: `test_a_trail_that_can_never_be_read_does_not_stop_a_backup`, in `tests/known_issues/`, expected to fail.
