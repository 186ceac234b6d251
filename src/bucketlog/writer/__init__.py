"""The write side: takes commits to the log."""
