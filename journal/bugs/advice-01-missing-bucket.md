# advice-01: a bucket that does not exist is blamed on the credentials

State: fixed

Found by: a tester, a model, who gave the test store a bucket name of its own.

Showed: `init` quoted `NoSuchBucket`, and then advised checking the AWS credentials and their permissions.

Cause: Every failure that waiting seldom helps got the same advice.

Fix: For a missing bucket or an invalid name, the advice is to check the name and the endpoint.

Test: `test_the_advice_tells_a_missing_bucket_from_bad_credentials`, in `tests/checkout/test_denials.py`.
