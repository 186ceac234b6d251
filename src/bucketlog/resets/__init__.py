"""Rounds that say "the records are now this snapshot": their commit, and the rewinds and recoveries that make them."""
