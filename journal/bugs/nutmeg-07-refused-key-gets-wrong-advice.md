# nutmeg-07: an unencrypted backup whose server lacks the store's key fails with the wrong advice

State: open

Found by: the tester `nutmeg`, a model.

Showed: After the store gained KMS, `backup` to a MinIO with no KMS exited 7, and `recover --to` it blamed the server's conditional writes.

Cause: A place with no `traits` takes the store's, so the first refused PUT is an ordinary one, or the probe's.

Tried: No fix. The refusal is right, since the other course is no encryption. The manual now gives the way out, and the errors do not.

Test: In `tests/known_issues/test_open_encryption.py`.
