# other-49: a source of replication on Amazon S3 is refused through a proxy

State: open

Found by: a tester, a model.

Showed: `join` exited 7, through a proxy that rewrites the `Server` header.

Cause: `bucket/replication.py` knows Amazon S3 only by that header.

Tried: No fix.

Left to try: Go by what the store has recorded of its server.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
