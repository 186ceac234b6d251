"""Starts a store again after its `head` was lost or rolled back, and judges what stands at a place."""
