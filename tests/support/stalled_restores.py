"""A restore that stalls while a neighbour goes on."""

import asyncio
from random import Random

import pytest

from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.tuning import Tuning

RESTORING = Tuning(replay_bias_bytes=0, layer_log_bytes=100, inline_max_bytes=2000)
any_copy = pytest.mark.parametrize("joining", [{}, {"on_demand": True, "keep": ["lost"]}], ids=["full", "on demand"])


async def _sync(node, writer):
    return node.db.sync()


async def damage_the_state(node, writer):
    """The neighbour has read past the damage, so it can still append."""
    database = checkout_of(node.db)._local.files.database
    data = bytearray(database.path.read_bytes())
    data[80] ^= 1
    database.path.write_bytes(data)
    database.close()
    return node.db.sync()


async def stall_a_restore(world, joining, prepare=_sync, regrown_rounds=40):
    """Gives the process that restores, what holds its download, and a call that lets its neighbour show "lost".

    `prepare` is given that process and the new history's writer, and gives the call that will restore.
    """
    bucket, writer = world.bucket, await world.start("writer", follow=False)
    await writer.run(writer.db.put("first", 1))
    if not regrown_rounds:
        await writer.run(writer.db.snapshot())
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
    for n in range(regrown_rounds):
        await writer.run(writer.db.put("other", Random(n).randbytes(600).hex()))
    if regrown_rounds:
        await writer.run(writer.db.snapshot())
    restoring = await prepare(node, writer)
    hold = bucket.inject("hold", "GET", client=node.name, when=lambda key: "/snapshots/" in key)
    node.spawn(restoring).add_done_callback(asyncio.Task.exception)  # the next read tells how it ended
    await asyncio.wait_for(hold.reached(), 5)

    async def show_lost():
        other.resume()
        assert (await reading).exists
        other.crash()

    return node, hold, show_lost
