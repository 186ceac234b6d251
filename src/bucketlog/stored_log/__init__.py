"""The log's objects in the bucket: segments, snapshots, spares and the trail. Nothing here needs a local copy."""
