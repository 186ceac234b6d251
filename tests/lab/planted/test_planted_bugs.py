"""The simulation must catch each planted bug, by a search of seeds, and must pass that seed without the bug."""

import pytest
from lab.planted.plants import PLANTS

MOST_SEEDS = 100  # any change of timing reshuffles them, so aim each plant until one seed in six or more catches it


@pytest.mark.parametrize("name", PLANTS)
def test_the_simulation_catches(name):
    plant = PLANTS[name]
    for seed in range(MOST_SEEDS):
        with plant.planted():
            broken = plant.broken_rules(seed)
        if broken & plant.breaks:
            print(f"{name}: seed {seed}, broke {sorted(broken)}")
            assert plant.broken_rules(seed) == set(), f"seed {seed}"
            return
    pytest.fail(f"{MOST_SEEDS} seeds did not catch it")
