"""Open bugs in which a caller is told only a part of what happened."""
