"""Checks that on a healthy store every write is decided in time, whoever else is writing and from wherever."""

import asyncio
import itertools
from random import Random
from typing import NamedTuple

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.loop import run, true_time
from bucketlog_lab.simulation.world import Node, World

_DISTANCES_S = 0.0, 0.0, 0.0, 0.04, 0.15, 0.3
_RESTS_S = 0.0, 0.05, 0.3, 2.0
_ENDINGS = "stays", "stays", "closes", "vanishes"
_SECONDS = 20.0
_LARGE_KEYS = 10


class Wait(NamedTuple):
    share_of_bound: float
    seconds: float
    writer: str


def bound_s(furthest_s: float, is_large: bool) -> float:
    """Given the round trip of the furthest writer, which may have had the combiner's role."""
    return (3.0 + 12 * furthest_s) * (2 if is_large else 1)


def longest_wait(seed: int) -> Wait:
    """Of a random fleet: some writers never rest, some write large commits, and some end after each write."""
    return run(_longest_wait(seed))


async def _longest_wait(seed: int) -> Wait:
    random = Random(f"liveness {seed}")
    with World(seed, Tuning(large_keys=_LARGE_KEYS), VirtualBucket(seed, profile="s3")) as world:
        names = [f"m{number}" for number in range(random.choice([2, 3, 5, 8, 16]))]
        for name in names:
            world.bucket.distances_s[name] = random.choice(_DISTANCES_S)
            node = await world.start(name, follow=False)
            await node.run(node.db.close())
        end_at = true_time() + _SECONDS
        waits = await asyncio.gather(*(_keep_writing(world, name, Random(random.random()), end_at) for name in names))
        return max(waits)


async def _keep_writing(world: World, name: str, random: Random, end_at: float) -> Wait:
    rest_s, ending, longest_s = random.choice(_RESTS_S), random.choice(_ENDINGS), 0.0
    keys = 2 * _LARGE_KEYS if rest_s > 1 and random.random() < 0.5 else 1
    node: Node | None = None
    for count in itertools.count():
        node = node or await world.start(name, follow=ending != "closes", timeout=120)
        began_at = true_time()
        await node.run(node.db.commit(put={f"{name}/{key}": count for key in range(keys)}, add={"count": 1}))
        longest_s = max(longest_s, true_time() - began_at)
        if ending == "closes":
            await node.run(node.db.close())
        elif ending == "vanishes":
            node.crash()
        node = node if ending == "stays" else None
        await asyncio.sleep(random.expovariate(1) * rest_s)
        if true_time() >= end_at:
            break
    distances_s = world.bucket.distances_s
    writer = f"{name}, {distances_s[name]} s away, {keys} keys, rests {rest_s} s, {ending}"
    return Wait(longest_s / bound_s(max(distances_s.values()), keys > _LARGE_KEYS), longest_s, writer)
