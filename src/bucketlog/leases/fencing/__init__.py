"""Which leases a write is made under, through threads, pools and child processes."""
