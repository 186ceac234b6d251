# wrong-21: a large commit lands in a store that was rewound under it

State: fixed

Found by: the core tester, a model.

Showed: A 3,000-key `txn` exited 0 after a rewind overtook its upload, where one of 1,500 keys was a conflict.

Cause: Each new preparation of a write took the newest lineage.

Fix: A write keeps the first lineage that it saw through every retry. An older test expected the commit to be saved,
against the manual, and now expects the conflict.

Cost: none known.

Test: `test_a_large_commit_that_a_rewind_overtakes_is_refused` in `tests/writer/test_interruptions.py`.
