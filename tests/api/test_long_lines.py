"""A transaction that has waited in a moving line has its time afresh. Time here is virtual."""

import asyncio

from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_one_that_is_beaten_in_its_turn_tries_again():
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        node, other = await world.start("a", timeout=3), await world.start("b")
        await node.db.put("n", 0)
        beaten = set()

        async def count(tx):
            value = tx.get("n").value
            if value >= 70 and value not in beaten and value % 10 == 0:
                beaten.add(value)
                await other.db.put("n", value)
            tx.put("n", value + 1)

        await asyncio.gather(*(node.spawn(node.db.transact(count)) for _ in range(100)))
        assert (await node.db.get("n")).value == 100 and beaten == {70, 80, 90}
