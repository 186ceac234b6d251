"""What keeps a store small and quick with nobody asking: merging, snapshots, collection and the pace of polls."""
