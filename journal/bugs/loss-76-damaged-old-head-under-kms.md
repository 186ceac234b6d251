# loss-76: under KMS, a damaged old `head` hides the sound one before it

State: fixed

Found by: a tester, a model.

Showed: `recover` stopped at the damaged version. With the advised `--discard` it read no version, and dropped a saved
write.

Cause: `recovery/old_heads.py` knew only the ETag as proof of damage, and under KMS that is no MD5. The waiver then
covered all versions.

Fix: It also asks for that version's checksum, which may now be a CRC-32C or SHA-1 too. Where the server has none,
`--without` names the one version, and the search goes on to the next. `is_spare_listed` also compares an ETag with an
MD5, but a mismatch there only leads to reading the object, so it is unchanged.

Cost: One more GET for each damaged version.

Test: `test_a_damaged_version_hides_no_write_that_the_one_before_holds`, in `tests/recovery/test_old_heads.py`.
