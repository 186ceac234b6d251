"""Checks that every write is saved in time, whoever else is writing, whatever they write and from wherever."""

import asyncio
from random import Random
from typing import NamedTuple

from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.names import HEAD
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.loop import run, true_time
from bucketlog_lab.simulation.nuisances import BIG_RECORD_BYTES, Nuisance
from bucketlog_lab.simulation.world import Node, World

_DISTANCES_S = 0.0, 0.0, 0.0, 0.04, 0.15, 0.3
_RESTS_S = 0.0, 0.05, 0.3, 2.0
_ENDINGS = "stays", "stays", "closes", "vanishes"
_SECONDS = 20.0
_LARGE_KEYS = 10
_TUNING = Tuning(large_keys=_LARGE_KEYS, large_bytes=3 * BIG_RECORD_BYTES, round_bytes=8 * BIG_RECORD_BYTES)
_NUISANCE_S = 1.0  # to notice a deaf combiner


class Wait(NamedTuple):
    share_of_bound: float
    seconds: float
    writer: str


def bound_s(furthest_s: float, is_large: bool, dead_combiners: int) -> float:
    """Given the round trip of the furthest writer, which may have had the combiner's role.

    Only a few deaths count, or a write that starved while combiners kept dying would stay within its bound for ever.
    """
    later_deaths = min(2, max(0, dead_combiners - 1))
    return (3.0 + 12 * furthest_s) * (2 if is_large else 1) + (1.5 + 5 * furthest_s) * later_deaths


def longest_wait(seed: int, nuisance: Nuisance | None = None) -> Wait:
    """Of a random fleet: some writers never rest, some write large commits, and some end after each write.

    It raises if a write fails. Judging takes no virtual time, so a round over its budget counts as too long a wait.
    """
    return run(_longest_wait(seed, nuisance))


async def _longest_wait(seed: int, nuisance: Nuisance | None) -> Wait:
    random = Random(f"liveness {seed}")
    with World(seed, _TUNING, VirtualBucket(seed, profile="s3")) as world:
        names = [f"m{number}" for number in range(random.choice([2, 3, 5, 8, 16]))]
        for name in names:
            world.bucket.distances_s[name] = random.choice(_DISTANCES_S)
            node = await world.start(name, follow=False)
            await node.run(node.db.close())
        fleet = _Fleet(world, _NUISANCE_S if nuisance else 0.0)
        world.bucket.on_write = fleet.note_write
        bothering = asyncio.create_task(nuisance(world, Random(f"nuisance {seed}")) if nuisance else asyncio.sleep(0))
        waits = await asyncio.gather(*(fleet.keep_writing(name, Random(random.random())) for name in names))
        if not bothering.cancel():
            bothering.result()
        return max(*waits, fleet.largest_round)


class _Fleet:
    def __init__(self, world: World, extra_s: float) -> None:
        self._extra_s = extra_s
        self._world = world
        self._end_at = true_time() + _SECONDS
        self._dead_combiners = 0
        self.largest_round = Wait(0.0, 0.0, "")

    def note_write(self, key: str, body: bytes | None) -> None:
        if key == HEAD and body:
            size = HeadBytes(body).whole().frames[-1].expanded_bytes
            self.largest_round = max(self.largest_round, Wait(size / _TUNING.round_bytes, 0.0, f"a {size}-byte round"))

    async def keep_writing(self, name: str, random: Random) -> Wait:
        rest_s, ending, distances_s = random.choice(_RESTS_S), random.choice(_ENDINGS), self._world.bucket.distances_s
        keys = 2 * _LARGE_KEYS if rest_s > 1 and random.random() < 0.5 else 1
        writer = f"{name}, {distances_s[name]} s away, {keys} keys, rests {rest_s} s, {ending}"
        node: Node | None = None
        waits: list[Wait] = []
        while true_time() < self._end_at:
            node = node or await self._world.start(name, follow=ending != "closes", timeout=120)
            began_at, dead_before = true_time(), self._dead_combiners
            await node.run(node.db.commit(put={f"{name}/{key}": len(waits) for key in range(keys)}, add={"count": 1}))
            dead = 1 + self._dead_combiners - dead_before  # one may have died before the write began
            seconds = true_time() - began_at
            most_s = bound_s(max(distances_s.values()), keys > _LARGE_KEYS, dead) + self._extra_s
            waits.append(Wait(seconds / most_s, seconds, writer))
            if ending == "closes":
                await node.run(node.db.close())
            elif ending == "vanishes":
                self._dead_combiners += checkout_of(node.db).health.has_role
                node.crash()
            node = node if ending == "stays" else None
            await asyncio.sleep(random.expovariate(1) * rest_s)
        return max(waits)
