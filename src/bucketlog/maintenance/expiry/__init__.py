"""Deletes the records that are past their prefix's `keep`."""
