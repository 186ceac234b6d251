"""When a named job falls due, and the store's record of how far each schedule has got."""
