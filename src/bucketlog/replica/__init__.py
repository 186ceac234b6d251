"""The read side: keeps a local copy in step with the log."""
