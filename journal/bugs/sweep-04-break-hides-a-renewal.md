# sweep-04: on MinIO, a break can hide a renewal from watchers

State: fixed

Found by: a model, as a lead. It was shown on the virtual bucket only.

Showed: Between a break's read of a heartbeat and its swap, the holder renewed, the heartbeat was deleted by hand, and the
holder was cut off. Its other lease was taken over before its deadline.

Cause: MinIO accepts `If-Match` for a missing key. The break's version then said that it stood for the one before the
renewal, so a watcher went on counting from that.

Fix: A break says so only on a server whose swaps are exact.

Cost: On other servers, breaking one of a dead holder's leases restarts the TTL of its others.

Test: `test_a_break_hides_no_renewal_that_was_deleted_on_a_server_like_minio` in `tests/leases/test_shared_heartbeats.py`.
