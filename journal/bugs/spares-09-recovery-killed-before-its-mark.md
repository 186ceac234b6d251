# spares-09: after a recovery that was killed, the old `head` can come back and take writes

State: fixed

Found by: a tester, a model.

Showed: A recovery was killed, or throttled, between its swap and its end mark. The store went on. Then the old `head` was
put back, and a write on it was called saved, so two logs held saved writes. Release 0.2.3 stored the mark first, and stopped
the store.

Cause: Only the recovery stored the mark.

Fix: So does whoever builds on a recovery's round. It tries once, since the recovery may have done without a damaged object
of that name, which must not stop every write. If that try fails too, only a checkout that is ahead notices the old `head`.
Since [spares-12](spares-12-write-under-a-held-recovery.md), one try is enough only if the recovery met that object or has finished.

Cost: One PUT in the first write after a recovery.

Test: `test_the_old_head_takes_no_write_after_a_recovery_that_was_killed_before_its_end_mark`, in
`tests/copies/test_rival_rounds.py`.
