"""The one door to the log for the layers above, and how a folder becomes a checkout."""
