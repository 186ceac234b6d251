# twin-02: a post that was on its way hides that the bucket has lost a neighbour's write

State: open

Found by: a model. It is what [twin-01](twin-01-another-process-writes-past-a-lost-write.md) left. By reading, 0.4.0 has both.

Showed: Two processes of one checkout were behind the log on a full link. One's post was held up while the other's write was saved and the bucket was put back. The post then landed, and the checkout called the lost record absent, where it should raise `Diverged`.

Cause: That post was made too early to name the lost round, and its answer took that round's place as the one that is owed.

Why it is open: The checkout must owe every answered round that its copy has yet to pass, and not only the newest. That is not built.

Test: `tests/known_issues/test_open_rollbacks.py`.
