"""`serve`: the async API as JSON-RPC 2.0, with results as `--json` prints them."""
