"""A store's optional mirror: a copy of `head` in a quick bucket, which followers poll in its place."""
