"""The teams that own the records of small commits. Their sizes and the shares below are assumed."""

import random
from typing import Final

from bucketlog_lab.bench.dataset import area_prefix

TEAMS: Final = range(64)
SHARED: Final = len(TEAMS)  # the area that every laptop keeps
SHARED_SHARE: Final = 0.01  # of the commits
OUTSIDE_SHARE: Final = 0.05  # of a laptop's commits and reads, which go to any team's area

_SIZES: Final = [1 / (team + 3) for team in TEAMS]  # the largest has 22 times the people of the smallest
_TEAMS_A_LAPTOP: Final = {1: 0.9, 2: 0.05, 3: 0.05}
MEAN_TEAMS: Final = sum(count * share for count, share in _TEAMS_A_LAPTOP.items())
# Of the small commits, by a laptop at the mean. That two of a laptop's teams may be the same is left out.
KEPT_SHARE: Final = SHARED_SHARE + (1 - SHARED_SHARE) * sum(
    count * share * (size / sum(_SIZES)) ** 2 for count, share in _TEAMS_A_LAPTOP.items() for size in _SIZES
)


def laptops_teams(rng: random.Random) -> list[int]:
    [count] = rng.choices(list(_TEAMS_A_LAPTOP), list(_TEAMS_A_LAPTOP.values()))
    return rng.choices(TEAMS, _SIZES, k=count)


def kept_prefixes(teams: list[int]) -> list[str]:
    return [area_prefix(area) for area in sorted({*teams, SHARED})]


def draw_area(rng: random.Random, own_teams: list[int]) -> int:
    """A runner or a stand-in has no team of its own, and works for all."""
    if rng.random() < SHARED_SHARE:
        return SHARED
    return rng.choice(own_teams) if own_teams and rng.random() > OUTSIDE_SHARE else rng.choices(TEAMS, _SIZES)[0]
