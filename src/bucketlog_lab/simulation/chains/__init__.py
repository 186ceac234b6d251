"""Chains of two to four disasters, with writers running. Every saved write is kept, or `recover` refuses."""

from bucketlog_lab.simulation.chains.chain import simulate_chain

__all__ = ["simulate_chain"]
