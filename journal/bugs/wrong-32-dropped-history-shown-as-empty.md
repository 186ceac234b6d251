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
The first fix left the log empty for keys that hold no record, since the erasure's test asked for that. A tester, a model, found
that a key deleted before the history then still read as never written, in Python and with `--json`. The store cannot tell the
two apart, so both raise, and an erased key still looks like one that was never written. The cost is an error for a mistyped
key in a store that has dropped history. `after=0` asks for all or nothing.

Also checked, by reading and by the existing tests: `show`, `--at`, `get_at`, feeds, `revert` and `rewind` raise already.
The job listings read the ledger as it is now, and a job that is absent is said to be perhaps pruned.

A tester's 200 random histories, with collections, rewinds and recoveries, each met 180 queries and 30 reads of the past. Every
answer agreed with the whole log, or was `HistoryGone` after a collection or a recovery.

Test: `test_dropped_history_is_never_given_as_an_empty_one` and the two after it, and
`test_log_says_where_the_history_ends`.
