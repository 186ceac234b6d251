# isle-07: `export --held` gives records that have been changed or deleted

State: fixed

Found by: the tester `isle`, a model.

Showed: A teammate's large commit changed one record and deleted another. The export gave both as they had been, as
those of the newest commit.

Cause: The fix of loss-63 dropped the commits that had not been fetched, which uncovered what they hid.

Fix: A record is left out unless each later commit is known to leave it alone. It may be the only copy of a write, so
`--held --at` takes the commit before each of those, and the export names them.

Test: `test_an_export_gives_no_record_that_an_unfetched_commit_may_have_changed`.
