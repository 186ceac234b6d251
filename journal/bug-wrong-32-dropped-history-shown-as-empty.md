# wrong-32: `log` takes dropped history for an empty one

State: fixed

Found by: a tester, a model.

Showed: After `gc --keep-history 0`, `log --since 60d` and `db.log(since=)` gave no commit and no error. `log --key` read as
if a key that held a record had never been written.

Cause: Only `after` was checked against the start of the history. Every other query was cut to what is kept, in silence.

Fix: `DroppedHistory` states where the history starts. A `since` before it raises `HistoryGone`: at once if the log is read
oldest first, and otherwise after the kept commits. So does an empty answer to a key, prefix, author or `until`. The command
also says where a list with no start was cut.

Options: Raising at the end of every unbounded log would fail `for commit in db.log()` in each store older than 14 days.
Raising for keys that hold no record would make an erased key an error, and the erasure's test asks for an empty log. So a
key that was deleted before the history still has an empty log in Python, and `after=0` asks for all or nothing.

Also checked, by reading and by the existing tests: `show`, `--at`, `get_at`, feeds, `revert` and `rewind` raise already.
The job listings read the ledger as it is now, and a job that is absent is said to be perhaps pruned.

Test: `test_dropped_history_is_never_given_as_an_empty_one` and the two after it, and
`test_log_says_where_the_history_ends`.
