# rest-03: `doctor` misses a bucket's default storage class, and five of S3's checksums are unknown

State: fixed

Found by: a review by a model.

Showed: A bucket whose new objects got a cold class passed `doctor`. An object that was uploaded with SHA-512, MD5 or one of three xxHashes could not be proven damaged by that checksum.

Cause: Neither was looked at.

Fix: `doctor` reads the class of its probe. All ten of the checksums in botocore's model of S3 are compared.

Cost: One more request. No server has been seen to send the five: the xxHashes are taken to be big-endian, and a mismatch proves nothing.

Test: `test_a_buckets_default_storage_class` and `test_a_server_vouches_only_for_the_bytes_of_its_checksum`.
