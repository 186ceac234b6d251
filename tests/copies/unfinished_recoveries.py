"""Recoveries that fail or are killed part of the way."""

import asyncio

import pytest
from support.places import recover_to

from bucketlog import OutcomeUnknown
from bucketlog.protocol.encoding import Kind, kind_of


async def fail_to_recover(world, node):
    await asyncio.sleep(5)
    world.bucket.inject("internal", "PUT", "head")
    with pytest.raises(OutcomeUnknown):
        await recover_to(node, None, timeout=3)
    world.bucket.heal()


async def overwrite_often(db):
    for number in range(10):
        await db.put("config", number)


async def kill_after_its_swap(world, operator, recovering, swap):
    world.bucket.on_write = lambda key, _: key == "head" and operator.machine.reboot()
    world.bucket.heal(swap)
    await asyncio.sleep(1)
    world.bucket.on_write = None
    recovering.cancel()
    assert kind_of(world.bucket.read("head")) == Kind.FRONT
