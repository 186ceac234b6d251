"""Chains of disasters, with writers running: every saved write is kept, or `recover` refuses."""

import os
from collections import Counter

from support.plant_search import searches_seeds

from bucketlog.recovery.left_out import LeftOut
from bucketlog_lab.simulation.chains import simulate_chain
from bucketlog_lab.simulation.command import simulate_all

SEEDS = range(200 if os.environ.get("CI") == "true" else 20)

pytestmark = searches_seeds


def test_no_chain_loses_a_saved_write():
    results = list(simulate_all(SEEDS, len(os.sched_getaffinity(0)), simulate_chain))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    reached = sum((result.reached for result in results), Counter())
    assert all(reached[f"{way}: done"] for way in ("recovery", "forced recovery")) and reached["recovery: Diverged"]
    assert reached["chain ended by refusals"] <= len(SEEDS) / 5


def test_a_chain_replays_exactly():
    assert simulate_chain(3).fingerprint == simulate_chain(3).fingerprint


def test_a_recovery_that_discards_unasked_is_caught(monkeypatch):
    monkeypatch.setattr(LeftOut, "refuse", lambda _: None)
    rules = (violation.rule for seed in range(30) for violation in simulate_chain(seed).violations)
    assert "a saved write is lost" in rules
