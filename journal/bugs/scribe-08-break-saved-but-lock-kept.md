# scribe-08: a break settles as saved, but the hung holder keeps the lock

State: fixed

Found by: a tester of the fixes, a model. 0.2.2 has it too.

Showed: The link dropped just after the commit of `leases --break`. It exited 8, and `outcome` said "Saved". The holder's loop was
blocked, so it went on renewing, and `lock -w 30` exited 5.

Cause: The commit's `OutcomeUnknown` came out before the second step, which refuses the renewals.

Fix: As for [scribe-01](scribe-01-gc-step-taken-for-all.md): it raises `Unfinished`, and says to break it again.

Test: `test_a_commit_in_doubt_is_not_taken_for_the_whole_break`, in `tests/leases/test_breaking.py`.
