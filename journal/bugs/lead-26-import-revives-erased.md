# lead-26: an import that is under way brings an erased value back

State: fixed

**Found by** reading the code, as a limit of [leak-08](leak-08-deleted-during-an-import.md). A developer, a model, then
showed it on real processes.

**Showed.** `del`, `snapshot` and `gc --keep-history 0` exited 0 while an open database was uploading a large import. The
value was then in the import's snapshot, and in every new checkout. A command's import, or a snapshot, left it in a part
that nothing referred to.

**Cause.** An import's parts are built before the changes that its round carries. An importer that follows the log does not
need the bucket's history to carry them, so it never noticed the erasure. And parts that arrive after the erasure's last
listing stayed until the next collection.

**Fix.** If the history begins after a reset's parts were built, it folds the carried changes into them first. An erasure
during which a reset with carried changes was saved raises `Unfinished`. An import, rewind or snapshot deletes those of its
own uploads that the floor has made garbage.

**Cost.** One more fold in that case, and one more read of `head` in an erasure.

**Limit.** Such parts are in the bucket until their uploader has finished. If it is killed first, they stay until the next
collection, which is hourly.

**Test.** `tests/maintenance/test_erasure_during_uploads.py`.
