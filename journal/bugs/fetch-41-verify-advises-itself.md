# fetch-41: `verify` on demand advises running `verify`

State: fixed

Found by: a model that tested kept runs, and deleted the newest manifest from the bucket.

Showed: `verify` failed with "Try again, or run `bucketlog verify`". Reads were right.

Cause: It compares the checkout's own runs with the newest snapshot, and passed on the general advice for a missing object.

Fix: If a file is still missing at the newest snapshot, it advises `verify --bucket`.

Test: `test_verify_says_how_to_find_a_file_that_the_bucket_has_lost`.
