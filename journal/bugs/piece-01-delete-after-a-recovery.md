# piece-01: a collector's last request can delete files that a recovery has gone back to

State: open

Found by: a model, while it checked the design of [files](../files.md).

Showed: A file was deleted, and its history dropped. The bucket was then rolled back, and recovered from a checkout from before the deletion. The collector's request to delete the file landed after that.

Cause: A recovery uploads its tables afresh, but keeps files under their names. A collector looks at `head` before each 250 pieces, and can be held up after that look.

Why it is open: The recovery must go back past a whole history, to a file that the store had let go, and that is gone anyway unless the bucket was rolled back. Only new names would close it.
A recovery cannot tell when it needs them, so each would copy every file while the store is down. The loss is an error from `file get` and `verify --bucket`, and never wrong bytes.

Test: `tests/known_issues/test_open_rollbacks.py`.
