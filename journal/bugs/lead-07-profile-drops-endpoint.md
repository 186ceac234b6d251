# lead-07: `--profile` with keys alone sent a backup to AWS

State: fixed

Found by: the `connector` tester, a model, by reading.

Showed: With the server in `AWS_ENDPOINT_URL`, and a profile that names none, the new place resolved to AWS. Only the
address was tested, and nothing was sent there.

Cause: Naming a profile dropped the endpoint's variables, whether or not it had its own.

Fix: They stay unless the profile or `--endpoint` names a server, as in the AWS CLI.

Cost: A profile that is meant for AWS, beside such a variable, needs `ignore_configured_endpoint_urls = true`.

Test: `test_a_profile_changes_the_server_only_if_it_says_so`, in `tests/bucket/test_named_profiles.py`.
