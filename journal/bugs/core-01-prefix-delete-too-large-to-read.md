# core-01: a prefix delete of over 256 MiB of keys writes a commit that nobody can decode

State: fixed

Found by: the core tester, a model.

Showed: `db.commit(delete_prefix=...)` over 70,000 keys of 4,000 bytes was saved, and then `rewind`, `revert`, `show`,
`verify` and `join` failed on its attachment.

Cause: The writer bounded only the number of keys, and each page of the attachment. Readers bound the whole.

Fix: The commit is refused with `InvalidInput` once its attachment would pass the readers' bound, and the message names
the calls that go in steps.

Cost: none known.

Test: `test_a_prefix_whose_keys_no_reader_would_expand_is_not_deleted_in_one_commit` in
`tests/writer/test_write_guards.py`.

Second fix: Readers accept as many keys as 0.2.0 could delete, so such a store can be read. Each page keeps its bound.

Test: `tests/compatibility/test_oversized_commits.py`.
