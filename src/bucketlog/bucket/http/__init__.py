"""Connections to one endpoint. A command imports `head_start` first, so nothing is imported here."""
