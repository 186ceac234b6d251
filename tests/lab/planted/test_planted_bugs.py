"""The simulation must catch each planted bug, by a search of seeds, and must pass that seed without the bug."""

import pytest
from lab.planted.plants import PLANTS

from bucketlog_lab.simulation.scenario import simulate

MOST_SEEDS = 300


@pytest.mark.parametrize("name", PLANTS)
def test_the_simulation_catches(name):
    plant = PLANTS[name]
    for seed in range(MOST_SEEDS):
        with plant.planted():
            broken = {violation.rule for violation in simulate(seed, only=plant.needs).violations}
        if broken & plant.breaks:
            print(f"{name}: seed {seed}, broke {sorted(broken)}")
            assert simulate(seed, only=plant.needs).violations == []
            return
    pytest.fail(f"{MOST_SEEDS} seeds did not catch it")
