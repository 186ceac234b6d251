"""Files, whose records hold a size and a hash, and whose bytes lie in objects of their own."""
