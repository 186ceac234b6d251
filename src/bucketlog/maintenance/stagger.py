"""Picks one of a crowd to go first, without knowing its size."""

import math

from bucketlog.environment import Environment

_LARGEST_CROWD = 10_000


def staggered_s(env: Environment, longest_s: float) -> float:
    """Short waits are exponentially rare, so in a crowd of any size the first is well ahead of most of the rest."""
    return longest_s * max(0.0, 1 + math.log(1 - env.random.random(), _LARGEST_CROWD))
