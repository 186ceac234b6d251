from statistics import mean

from promises.test_promise_2_leases import take_turns_under_faults_and_pauses


def test_a_lease_keeps_changing_hands_under_faults_and_pauses():
    """One seed gives 22 turns with a standard deviation of 3, so only a mean can tell slowness from chance."""
    assert mean(take_turns_under_faults_and_pauses(seed)[1] for seed in range(30)) > 20
