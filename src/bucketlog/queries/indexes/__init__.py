"""Local indexes. One only names candidates: each is then read from the view, and put through the filter."""
