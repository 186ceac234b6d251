# nutmeg-05: one garbled read kept a move's target at its old encryption

State: fixed

Found by: the tester `nutmeg`, a model. It came with the fix of tarn-02.

Showed: A store went from KMS back to AES256, with no warning.

Cause: A body that failed its checksum was noted as a person's upload before the second read contradicted it.

Fix: Only a confirmed read says who wrote the object.

Test: `test_a_garbled_read_of_a_targets_traits_does_not_keep_its_old_encryption`, in `tests/bucket/test_traits.py`.
