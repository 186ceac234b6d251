# wrong-34: under the writers' policy, `doctor` misses Object Lock

State: fixed

**Found by** a tester, a model, on MinIO.

**Showed.** Every version was locked for a year, and `doctor` said that a rule expires old versions.

**Cause.** The policy lacked `s3:GetBucketObjectLockConfiguration`, and any failed read was taken for "no lock".

**Fix.** The policy has that right. A setting is absent only if the server answers with that setting's own error code. Any
other failure is [`unknown`](wrong-33-doctor-ok-without-evidence.md).

**Tests.** `test_a_writer_may_see_object_lock` and `test_a_setting_that_cannot_be_read_is_unknown`.
