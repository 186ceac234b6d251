# piece-01: a collector's last request can delete files that a recovery has gone back to

State: open

Found by: a model, while it checked the design of [files](../files.md).

Showed: A file was deleted, and its history dropped. The bucket was then rolled back, and recovered from a checkout from before the deletion. The collector's request to delete the file landed after that.

Cause: A recovery uploads its tables afresh, but keeps files under their names. A collector looks at `head` before each 250 pieces, and can be held up after that look.

Why it is open: The recovery must go back past a whole history, to a file that the store had let go, and that is gone anyway unless the bucket was rolled back. Only new names would close it.
A recovery cannot tell when it needs them, so each would copy every file while the store is down. The loss is an error from `file get` and `verify --bucket`, and never wrong bytes.

Weighed again, and not built:

- To wait until the request is dead needs a bound on its age, and the collector may be paused between its look and its request. Signing before the look would give 15 minutes, on servers that check the date. But a file that is deleted in that time is gone unless it was copied first.
- To copy only what the old log could have found dead needs that log's floor, or a mark from its collector. A rollback takes both away, so every file qualifies.
- A conditional delete, with new ETags from the recovery, also writes every piece again.

Test: `tests/known_issues/test_open_rollbacks.py`.
