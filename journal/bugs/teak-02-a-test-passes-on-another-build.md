# teak-02: the manual's CI system passes a bad push, by testing another's build

State: fixed

Found by: a model that tested [files](../files.md).

Showed: On MinIO, a failed shard was retried after its artifact had been deleted, as `keep` does. It tested the `dist.tgz` of the push before, and was `done`.

Cause: `get_file` of an absent record wrote nothing and returned, and the recipe did not look at the result.

Fix: It raises, unless `missing_ok` is given.

Test: `tests/files/test_storing_files.py`.
