# vault-06: `move` goes past the spares of a `head` that was put back

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: On MinIO, `head` alone was put back by two commits, whose checkout was lost. `recover` called the store healthy,
and `move` went on without them and gave their numbers again. 0.2.2 has this too.

Cause: A write meets such spares when it stores its own. A move makes its round at the new place, so it never did.

Fix: Before it closes the old place, the move looks for the spare after `head`. It counts one as a lost race, and so soon
makes a round there, which stops the store as any write would. `recover` takes a `head` for rolled back if it is still
there after that spare was seen. An end mark does not count for that, since the store may be live elsewhere.

Cost: Two more requests before the closing swap, on servers other than Amazon S3. A `head` that is deleted or put back
between that look and the swap is still not noticed.

Test: `test_a_move_does_not_go_past_saved_writes` and the three after it, in `tests/copies/test_head_put_back.py`.
