# other-41: on MinIO under KMS, `recover` cannot mend a damaged `head`

State: fixed

Found by: a tester, a model.

Showed: `recover` failed with and without `--discard`, and advised only trying again.

Cause: Such an object has neither an MD5 nor a checksum, so nothing can prove that it is damaged and was not garbled on
its way.

Fix: If a listing agrees with the read on ETag and size, the error offers `--without URL/head`. The recovery then takes
the intact rounds from those bytes, keeps a copy, and replaces just that ETag. Advice to delete `head` would have lost
those rounds.

Cost: None known.

Test: `test_a_damaged_head_that_no_checksum_proves_so_is_mended_once_it_is_named`, in `tests/recovery/test_old_heads.py`.
