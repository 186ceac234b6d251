# loss-59: replication turned on

State: open

Found by: the `suspects` tester, a model.

Showed: Turning on two-way replication under open databases can lose saved writes.

Cause: `bucket/replies.py` looks for the mark of replication in reads. MinIO leaves it out of a 304 and of the reply to
a PUT, so each site accepts a swap of the same version.

No fix has been made. Meanwhile: Don't replicate a store's bucket both ways.

Test: `test_replication_that_begins_under_open_databases_loses_no_write`, in `tests/known_issues/`, expected to fail.
