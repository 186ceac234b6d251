# leak-24: a backup keeps its objects under the store's old KMS key

State: fixed

Found by: a review of 0.4.0, by a model.

Showed: After a change of key, only new objects and `head` had the new one.

Cause: It compared only the header that names the kind of encryption.

Fix: It compares the key's header too.

Test: `test_a_backup_keeps_nothing_under_the_stores_old_key`.
