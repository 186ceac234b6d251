# spares-13: two kinds of write get past a held recovery's end mark

State: fixed

Found by: the author of the fix of [spares-12](spares-12-write-under-a-held-recovery.md). A tester reproduced both in the
simulation. Both are models.

Showed: In a store that waits, `head` is put back, takes saved writes and is lost again, while a recovery's swap is held up.

- If the first of them turns the wait off, `recover` succeeds without them.
- If a writer that does not check the mark builds on the recovery's round before the recovery has checked it, the store goes on
  without them. Release 0.2.3 is such a writer.

Their own checkout still has them, and has diverged.

Cause: The round that turns the wait off does not wait itself, so it never takes the name that the mark would meet. And an older
release cannot know that a recovery's round is not yet secured.

A sweep of the first found a third cause, in versioned buckets. The old versions of `head` were not read once a recovery had
stored a stop notice, a forwarding address or the reservation of `--to` there. So a write with no spare yet was left out.

Fix: A round waits if the store waits before it or after it. A recovery's `head` has an index that 0.2.3 refuses. Old versions are
read past whatever a failed recovery has stored. [Held recoveries](../held-recoveries.md#writes-that-took-no-name) has the options.

Test: `test_writes_are_kept_whenever_the_wait_was_turned_off` (removed in 1a16e835) and
`test_a_release_that_does_not_check_the_end_mark_refuses_the_head_of_a_recovery`.
