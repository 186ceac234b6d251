# keel-08: `recover` reads only the first page of old versions of `head`

State: fixed

Found by: a tester, a model.

Showed: With a page of versions that were all damaged, `recover` succeeded without the write that the next page held. It
was shown with pages of one version, on the test store and MinIO.

Cause: `old_versions` gave the first page that had any, and had no way to ask for the next.

Fix: It takes the id to go on from, and the recovery asks until it has found a sound version or there are no more.

Cost: One more listing if no version is sound.

Test: `test_a_damaged_version_hides_no_write_that_the_one_before_holds` and
`test_a_real_server_gives_back_a_deleted_head`, in `tests/recovery/test_old_heads.py`.
