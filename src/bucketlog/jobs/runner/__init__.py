"""The process that claims jobs and runs them under leases."""
