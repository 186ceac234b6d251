"""Faults and pauses leave a contended lease most of its turns."""

from statistics import mean

from support.lease_turns import count_turns_that_never_overlap


def test_a_lease_keeps_changing_hands_under_faults_and_pauses():
    """A seed gives 18.8 turns, give or take 2.9. So it takes many seeds to tell a loss of a tenth from chance."""
    counts = [count_turns_that_never_overlap(seed) for seed in range(24)]
    assert mean(counts) >= 17.75 and min(counts) >= 10
