# loss-15: `backup --profile` went to the store's own server

State: fixed

**Found by** the `connector` tester, a model.

**Showed.** With `AWS_DEFAULT_PROFILE` set, it exited 0 with nothing at the profile's server.

**Cause.** The name was passed in `AWS_PROFILE`, and botocore prefers the other variable.

**Fix.** That variable is dropped, and botocore is given the profile by name. The same mistake let
`AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` beat `--endpoint`.

**Cost.** None known.

**Test.** `test_a_backup_goes_where_its_profile_says_with_that_profiles_keys` and
`test_an_endpoint_that_is_named_is_never_ignored`.
