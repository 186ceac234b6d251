"""How posts reach the combiner, and answers their writers."""
