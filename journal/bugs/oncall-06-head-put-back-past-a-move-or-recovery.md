# oncall-06: a `head` that is put back to just before a move or a recovery takes writes

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: On MinIO, the old place's `head` was put back by one version after a move. A checkout that had not followed saved
a write there, and both places went on. A `head` that was restored after a recovery did the same.

Cause: A `head` that has gone back is caught by the spare of its next round. A place's last round has no next.

Fix: A move or a recovery stores an end mark under that spare's name. It is the forwarding address, or the notice that
stops the store. A writer that meets it reports no write, and puts the mark in place of `head`.

Cost: One more PUT at each place, and a new kind of content under a spare's name, which older releases take for a
damaged spare and pass over. A real round would stop 0.2.1 too, but a recovery would apply it, and so miss that the
store had left.

Limit: On Amazon S3 no writer looks at spares, so there is no mark.

Test: `tests/copies/test_head_put_back.py`.
