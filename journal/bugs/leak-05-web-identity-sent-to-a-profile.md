# leak-05: `--profile` sent the machine's identity token to the profile's server

State: fixed

**Found by** the `connector` tester, a model.

**Showed.** The other party's server received the token, and the profile's keys signed nothing.

**Cause.** To botocore, a profile in a variable ranks below a web identity in variables.

**Fix.** botocore is given the profile by name, as by the AWS CLI's `--profile`.

**Cost.** None known.

**Test.** `test_a_backup_goes_where_its_profile_says_with_that_profiles_keys`.
