# other-23: expired keys took the whole timeout to be reported

State: fixed

Found by: the `connector` tester, a model.

Showed: Expired keys in a file, or a failing `credential_process`, were reported after 40 s of a 40 s timeout.

Cause: Both counted as failures that may pass, even if no key had ever worked.

Fix: They count as denials until the bucket has accepted a request of this process. A source that cannot be reached over
the network is still tried until the timeout.

Cost: A command no longer outwaits a `credential_process` that fails twice before it first works.

Test: `test_expired_keys_are_waited_out_only_if_they_have_worked` and
`test_a_failing_program_is_waited_out_only_if_it_has_worked`, in `tests/bucket/test_s3_stale_keys.py`.
