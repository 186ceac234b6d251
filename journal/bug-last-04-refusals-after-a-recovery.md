# last-04: needless refusals after an earlier recovery

State: open

Found by: a tester of the last fixes, a model.

Showed: After a rollback, or a recovery onto a backup, to before an earlier recovery, `recover` or `join` can exit 10
though nothing would be lost.

Cause: `resets/left_out.py` and the check of forks refuse what they cannot trace through the earlier recovery. It came
with the fixes to salvage.

No fix has been made. Meanwhile: `recover --discard`, or `join --set-aside`.

Test: `test_a_rollback_to_before_a_recovery_needs_no_discarding`, in `tests/known_issues/`, expected to fail.
