"""Commands that run under a lease, and what ends them before it does."""
