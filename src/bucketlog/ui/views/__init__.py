"""What each view reads. Its template has the same name."""
