"""What `bucketlog doctor` checks of a bucket."""
