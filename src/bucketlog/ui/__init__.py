"""The read-only page that `bucketlog ui` serves. It needs the `ui` extra, and only that command imports it."""
