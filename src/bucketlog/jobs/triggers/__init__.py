"""Starts a job when records change under a prefix."""
