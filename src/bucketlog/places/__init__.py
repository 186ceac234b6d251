"""Where a store lives: its home, the names of its server, and the places that it has left or moved to."""
