# hang-19: a runner kept keys that were denied

State: fixed

Found by: the `connector` tester, a model.

Showed: A running process kept keys that got `AccessDenied`, though the credentials file had new ones, and ran nothing.

Cause: Keys were looked up again only for the codes that name a bad key.

Fix: After a denial they are looked up again if the settings or a login have changed, and in any case once every request
has been denied for 15 s. Not at every denial, since a narrow policy denies missing objects, and a look-up may ask for a
code.

Cost: While requests are denied, the AWS files are read at most every 2 s.

Test: `test_new_keys_replace_those_that_are_denied` and `test_denials_between_answers_do_not_trouble_the_source`, in
`tests/bucket/test_s3_stale_keys.py`.
