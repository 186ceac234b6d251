# spares-13: two kinds of write get past a held recovery's end mark

State: open

Found by: the author of the fix of [spares-12](spares-12-write-under-a-held-recovery.md). A tester reproduced both in the
simulation. Both are models.

Showed: In a store that waits, `head` is put back, takes saved writes and is lost again, while a recovery's swap is held up.

- If the first of them turns the wait off, `recover` succeeds without them.
- If a writer that does not check the mark builds on the recovery's round before the recovery has checked it, the store goes on
  without them. Release 0.2.3 is such a writer. The test takes the check out of this release, and does not run that one.

Their own checkout still has them, and has diverged.

Cause: The round that turns the wait off does not wait itself, so it never takes the name that the mark would meet. And an older
release cannot know that a recovery's round is not yet secured.

Fix: None yet. For the first, that round could take the name as one that waits does, or every recovery could store a notice.
Neither has been tried. The second ends when every writer is upgraded.

Test: both in `tests/known_issues/test_open_held_recoveries.py`, expected to fail.
