# core-02: on a full link, a write hangs if it has 16 KiB, follows an interrupted write, or is a command

State: partly fixed

Found by: the core tester, a model.

Showed: While the log grew faster than a far link could carry, such a write had not ended after 40 s. Small ones took
0.8 s.

Cause: Each waited for the copy to catch up, and arriving data kept extending its timeout.

Fix: A write of 16 KiB no longer waits to choose between going inline and being attached. A write that its own process
interrupted is cancelled from where it last saw the log, and learns its verdict from an answer. One of 64 KiB or more, or of over
2,000 keys, waits 1.5 s for its copy, and then only checks the lineage in `head`'s header: the combiner
[brings its judgement up to date](../large-commits.md).

Still open: a process that has never caught up, and a doubt that another process left. The first must learn from `head`'s index that
the store is live here, and from the chain that its copy is of this log, and today only catching up shows both.

Cost: none known.

Test: `test_a_hefty_write_is_answered_too` and `test_a_write_that_follows_an_interrupted_one_is_answered_too` in
`tests/writer/test_answers.py`. So is `test_a_large_write_gets_through_a_full_link`. The rest is
`test_a_new_process_writes_through_a_full_link`, expected to fail.
