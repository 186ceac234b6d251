"""What a job prints and returns, from its process to the bucket."""
