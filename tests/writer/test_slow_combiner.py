"""A small crowd whose rounds are all slow settles on one combiner, since a successor would be no quicker."""

import asyncio
from random import Random

from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.replica.replica import Replica
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World

WRITERS = 35


class SlowCrowd:
    """Each round takes its maker a while to build."""

    def __init__(self, world, monkeypatch):
        self.world, self.round_s, self.builders = world, 0, []
        swap, random = Replica.swap, Random(0)

        async def swap_slowly(*args):
            self.builders.append(running_loop().current)
            await asyncio.sleep(self.round_s * random.uniform(0.9, 1.1))
            return await swap(*args)

        monkeypatch.setattr(Replica, "swap", swap_slowly)

    async def start(self):
        async def write(node):
            while True:
                await node.db.commit(add={"n": 1})

        for node in [await self.world.start(f"m{n}") for n in range(WRITERS)]:
            node.spawn(write(node))

    def header(self):
        return HeadBytes(self.world.bucket.read(names.HEAD)).header

    async def builders_during(self, seconds):
        self.builders = []
        await asyncio.sleep(seconds)
        return set(self.builders)


async def crowd_that_has_slowed(world, monkeypatch):
    crowd = SlowCrowd(world, monkeypatch)
    await crowd.start()
    await asyncio.sleep(1)
    crowd.round_s = 1.2
    await asyncio.sleep(6)
    return crowd


@virtual
async def test_nobody_claims_the_role_of_a_combiner_that_has_shown_itself_slow(monkeypatch):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        crowd = await crowd_that_has_slowed(world, monkeypatch)
        commit = crowd.header().position.commit
        assert len(await crowd.builders_during(8)) == 1
        assert crowd.header().position.commit - commit > 2 * WRITERS


@virtual
async def test_the_successor_of_a_slow_combiner_is_given_as_long(monkeypatch):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        crowd = await crowd_that_has_slowed(world, monkeypatch)
        [combiner], old = await crowd.builders_during(2), crowd.header().combining
        combiner.crash()
        while crowd.header().combining.combiner == old.combiner:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)  # until all have heard of it
        builders = await crowd.builders_during(5)
        assert len(builders) == 1
