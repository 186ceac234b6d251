# other-22: `--profile` with `credential_source = Environment` exited 7

State: fixed

**Found by** the `connector` tester, a model.

**Showed.** A profile that works under botocore found no keys.

**Cause.** The keys in variables were removed, so that they would not beat the profile.

**Fix.** They stay, and a profile that is given by name beats them.

**Cost.** None known.

**Test.** `test_a_named_profile_may_take_its_source_keys_from_variables`.
