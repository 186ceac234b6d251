"""The keys that requests are signed with."""
