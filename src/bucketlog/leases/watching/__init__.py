"""The others' side of a lease: finding that its holder is gone, and closing its grant."""
