"""A neighbour applies a reply from before a rollback while a process restores. Time here is virtual."""

import asyncio
from random import Random

import pytest

from bucketlog import Diverged
from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

RESTORING = Tuning(replay_bias_bytes=0, layer_log_bytes=100, inline_max_bytes=2000)
any_copy = pytest.mark.parametrize("joining", [{}, {"on_demand": True, "keep": ["lost"]}], ids=["full", "on demand"])


async def stall_a_restore(world, joining):
    """Gives the process that restores, what holds its download, and a call that lets its neighbour show "lost"."""
    bucket, writer = world.bucket, await world.start("writer", follow=False)
    await writer.run(writer.db.put("first", 1))
    node, other = (machine := world.machine("laptop")).new_node(), machine.new_node()
    await node.run(node.join(**joining))
    for each in node, other:
        await each.run(each.open(follow=False, max_staleness=0))
    backup, twin = dict(bucket.objects), writer.machine.clone("twin")
    await writer.run(writer.db.put("lost", 1))
    reply = bucket.inject("hold_reply", "GET", names.HEAD, client=other.name)
    reading = other.spawn(other.db.get("lost"))
    await asyncio.wait_for(reply.reached(), 5)
    other.pause()
    bucket.heal(reply)
    writer.crash()
    bucket.objects = backup
    writer = await world.start(twin.name, follow=False)
    for n in range(40):
        await writer.run(writer.db.put("other", Random(n).randbytes(600).hex()))
    await writer.run(writer.db.snapshot())
    hold = bucket.inject("hold", "GET", client=node.name, when=lambda key: "/snapshots/" in key)
    node.spawn(node.db.sync()).add_done_callback(asyncio.Task.exception)  # the next read tells how it ended
    await asyncio.wait_for(hold.reached(), 5)

    async def show_lost():
        other.resume()
        assert (await reading).exists
        other.crash()

    return node, hold, show_lost


@any_copy
@virtual
async def test_whole_rounds_that_a_neighbour_shows_during_the_downloads_are_checked(joining):
    with World(tuning=RESTORING) as world:
        node, hold, show_lost = await stall_a_restore(world, joining)
        await show_lost()
        world.bucket.heal(hold)
        await asyncio.sleep(5)
        with pytest.raises(Diverged):
            await node.run(node.db.get("lost"))
