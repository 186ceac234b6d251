"""The simulation must catch each planted bug, by a search of seeds, and must pass that seed without the bug."""

import pytest
from support.plant_search import before_a_release, require_caught, searches_seeds
from support.plants import PLANTS

MOST_SEEDS = 100  # any change of timing reshuffles them, so aim each plant until one seed in six or more catches it


@before_a_release
@searches_seeds
@pytest.mark.parametrize("name", PLANTS)
def test_the_simulation_catches(name):
    require_caught(PLANTS[name], MOST_SEEDS)


def test_every_plant_still_has_its_place():
    for plant in PLANTS.values():
        with plant.planted():
            assert plant.breaks
