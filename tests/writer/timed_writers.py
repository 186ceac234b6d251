"""Writers that keep writing, and note how long each write took."""

import asyncio
import itertools
from random import Random

from bucketlog_lab.simulation import VirtualBucket
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


def s3_world(tuning=None, seed=0):
    return World(seed, tuning, VirtualBucket(seed, profile="s3"))


async def start(world, name, distance_s=0.0, **options):
    world.bucket.distances_s[name] = distance_s
    return await world.start(name, **options)


async def timed(work):
    began = true_time()
    await work
    return true_time() - began


def keep_writing(node, pause_s=0.0, key=None):
    """Gives the list to which each write's wait is added."""
    waits, random = [], Random(node.name)

    async def write():
        for n in itertools.count():
            waits.append(await timed(node.db.put(key(n) if key else node.name, n)))
            await asyncio.sleep(pause_s and random.expovariate(1 / pause_s))

    node.spawn(write())
    return waits
