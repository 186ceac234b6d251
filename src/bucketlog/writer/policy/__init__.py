"""What writers and their combiner decide, and when. There is no I/O here."""
