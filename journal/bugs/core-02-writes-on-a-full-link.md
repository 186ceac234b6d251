# core-02: on a full link, a write hangs if it has 16 KiB, follows an interrupted write, or is a command

State: partly fixed

Found by: the core tester, a model.

Showed: While the log grew faster than a far link could carry, such a write had not ended after 40 s. Small ones took
0.8 s.

Cause: Each waited for the copy to catch up, and arriving data kept extending its timeout.

Fix: A write of 16 KiB no longer waits to choose between going inline and being attached. A write that its own process
interrupted is cancelled from where it last saw the log, and learns its verdict from an answer. Still open, and not
attempted: a process that has never caught up, a write of 64 KiB or more, and a doubt that another process left. Each
needs a current copy by design.

Cost: none known.

Test: `test_a_hefty_write_is_answered_too` and `test_a_write_that_follows_an_interrupted_one_is_answered_too` in
`tests/writer/test_answers.py`. The rest is `test_a_large_write_gets_through_a_full_link`, in `tests/known_issues/`,
expected to fail.
