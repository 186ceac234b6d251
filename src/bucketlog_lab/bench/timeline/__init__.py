"""Where a commit's time goes: probes in each member, the paths that they show, and tables of those."""
