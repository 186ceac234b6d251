"""Reading the past: the log of commits, the change feed, and records as they were."""
