"""The past: the log of commits, the change feed, records as they were, and undoing a commit."""
