"""Searches of seeds. They are limited by CPU time, so that a busy machine cannot decide them."""

import os
import time

import pytest

MOST_CPU_S = 1200  # for one plant. The simulation limits each seed's

searches_seeds = pytest.mark.timeout(0)
before_a_release = pytest.mark.skipif(not os.environ.get("PLANTS"), reason="`.ci/release` searches for planted bugs")


def require_caught(plant, most_seeds):
    """Some seed must catch it, and must pass without it."""
    began_at = time.process_time()
    for seed in range(most_seeds):
        with plant.planted():
            broken = plant.broken_rules(seed)
        print(f"seed {seed} broke {sorted(broken)}")
        if broken & plant.breaks:
            assert plant.broken_rules(seed) == set(), f"seed {seed}"
            return
        assert time.process_time() - began_at < MOST_CPU_S, f"no seed up to {seed} caught it"
    pytest.fail(f"{most_seeds} seeds did not catch it")
