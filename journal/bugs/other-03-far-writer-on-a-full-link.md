# other-03: a far writer on a full link is refused

State: fixed

Found by: the `earlier` tester, a model.

Showed: Under sustained load, a fifth of far writes ended unknown.

Cause: A writer learnt its verdict only once its copy had reached that round.

Fix: A writer that is behind asks for its verdict in an object of its own. See [answers](../answers.md).

Cost: One more PUT for each post that asks. Reads wait for the write, and `db.position` may be earlier.

Test: `test_every_kind_of_verdict_comes_ahead_of_the_copy` and
`test_writes_go_on_once_the_copy_is_more_than_a_window_behind` in `tests/writer/test_answers.py`.
