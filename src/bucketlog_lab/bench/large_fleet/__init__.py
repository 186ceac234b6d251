"""The parts of the `large-fleet` workload, a scale model of 10,000 checkouts on one host."""
