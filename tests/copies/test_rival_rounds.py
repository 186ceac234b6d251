"""In a store that waits for its spares, an old `head` comes back and takes a write."""

import asyncio

import pytest
from copies.places import recover_to
from copies.test_left_out import idle
from upkeep_helpers import joined_records

from bucketlog import Diverged, OutcomeUnknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        world.bucket.is_like_minio = True
        yield world


async def in_step(world, *names):
    """Gives their checkouts, and the `head` that they have all read."""
    nodes = await idle(world, *names)
    await nodes[0].db.put("first", 1)
    for node in nodes:
        await node.db.sync()
    return nodes, world.bucket.read("head")


@virtual
async def test_a_checkout_that_read_a_rival_round_does_not_recover_without_the_saved_one(world):
    (saver, rival, reader), head = await in_step(world, "saver", "rival", "reader")
    await saver.db.put("saved", 1)
    await asyncio.sleep(5)
    world.bucket.write("head", head)
    spare = world.bucket.inject("hold", "PUT", "lineages/", client="rival")
    writing = rival.spawn(rival.db.put("unsaved", 1))
    await spare.reached()
    await reader.db.sync()
    world.bucket.heal()
    with pytest.raises(OutcomeUnknown):
        await writing
    with pytest.raises(Diverged, match="Nothing was recovered"):
        await recover_to(reader, None)
    await recover_to(rival, None)
    assert set(await joined_records(world)) == {"first", "saved"}


@virtual
async def test_the_old_head_takes_no_write_after_a_recovery_that_was_killed_before_its_end_mark(world):
    (old, operator), head = await in_step(world, "old", "operator")
    world.bucket.delete("head")
    world.bucket.on_write = lambda key, _: key == "head" and operator.machine.reboot()
    swap = world.bucket.inject("hang_reply", "PUT", "head", client="operator")
    recovering = asyncio.ensure_future(recover_to(operator, None))
    await swap.reached()
    await asyncio.sleep(1)
    world.bucket.on_write = None
    world.bucket.heal()
    recovering.cancel()
    await (await world.start("new", follow=False)).db.put("saved", 1)
    world.bucket.write("head", head)
    with pytest.raises(OutcomeUnknown):
        await old.db.put("forked", 1)
    await recover_to(old, None)
    assert set(await joined_records(world)) == {"first", "saved"}
