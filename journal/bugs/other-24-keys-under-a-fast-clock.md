# other-24: valid keys are unusable on a machine that is two hours ahead

State: fixed

Found by: the `connector` tester, a model. A later check by another model found that 0.2.0 had fixed only a part.

Showed: Commands failed with keys that the bucket would accept for another hour.

Cause: botocore refuses keys that have expired by the machine's clock.

Fix: Only the bucket says that keys have expired. At first that held only for a plain profile's `credential_process`.
botocore's own test is now turned off too.

Cost: It relies on a private name of botocore's.

Test: `test_a_programs_keys_are_used_though_this_machines_clock_has_passed_their_expiry` in
`tests/bucket/test_s3_credentials.py`.
