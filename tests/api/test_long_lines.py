"""A transaction that has waited in a moving line has its time afresh. Time here is virtual."""

import asyncio
from unittest.mock import patch

import pytest

from bucketlog.checkout.contention import PlaceInQueue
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


@pytest.mark.parametrize("overtaken", [2, 3], ids=["its ticket", "its claim"])
@virtual
async def test_rewinds_that_overtake_its_queueing_only_make_it_run_again(overtaken):
    with World() as world:
        node, other = await world.start("a"), await world.start("b")
        runs, holds, send = [], [], PlaceInQueue.send

        async def count(tx):
            runs.append(tx.get("n"))
            if len(runs) <= overtaken:
                await other.db.put("n", 0)
            tx.put("n", 1)

        async def send_across_a_rewind(turn, *args):
            if len(runs) != overtaken or holds:
                return await send(turn, *args)
            sending = asyncio.ensure_future(send(turn, *args))
            for _ in range(4):  # any write is sent again once, in case the rewind came before it
                holds.append(world.bucket.inject("hold", "PUT", client="a"))
                await asyncio.sleep(1)
                await other.run(other.db.rewind((await other.run(other.db.sync())).commit))
                world.bucket.heal()
            return await sending

        with patch.object(PlaceInQueue, "send", send_across_a_rewind):
            saved = await node.run(node.db.transact(count))
        assert holds and (await node.db.get("n")).version == saved.commit
