"""The public Python API. Each operation is written once, async; the blocking form runs it on a background thread."""
