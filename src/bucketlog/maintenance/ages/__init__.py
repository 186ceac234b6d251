"""How old commits surely are. All that is deleted for its age is judged here."""
