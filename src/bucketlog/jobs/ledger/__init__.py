"""Jobs as records in the log: their states, what holds them back, and the commits that move them on."""
