"""A store at another place: backing it up, and moving it there."""
