"""Building the next version of `head`, and swapping it in."""
