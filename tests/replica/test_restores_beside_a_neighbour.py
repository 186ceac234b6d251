"""A neighbour applies a reply from before a rollback while a process restores. Time here is virtual."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace
from support.stalled_restores import RESTORING, any_copy, stall_a_restore

from bucketlog import Diverged, OutcomeUnknown
from bucketlog.api.database import checkout_of
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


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


async def pass_a_lost_write(world, joining, regrown_rounds, by_poll):
    """A writer is stopped before it takes in its round. That is lost, and a neighbour takes the copy past it."""
    bucket, other = world.bucket, await world.start("writer", follow=False)
    await other.run(other.db.put("first", 1))
    node, neighbour = (machine := world.machine("laptop")).new_node(), machine.new_node()
    await node.run(node.join(**joining))
    for each in node, neighbour:
        await each.run(each.open(follow=False, max_staleness=0, timeout=200))
    await node.run(node.db.put("second", 1))
    backup, replica = dict(bucket.objects), checkout_of(node.db)._replica
    reached, may_go_on, swap, apply = asyncio.Event(), asyncio.Event(), replica.swap, replica._apply

    async def stop():
        reached.set()
        await may_go_on.wait()

    async def swap_and_stop(head, replaces, attachments, may_send, confirm):
        async def confirm_and_stop(*args):
            await confirm(*args)
            await stop()

        return await swap(head, replaces, attachments, may_send, confirm_and_stop)

    async def lose_the_reply(head, replaces, attachments, may_send, confirm):
        await replica.requests.swap(head, replaces, may_send)
        await other.run(other.db.put("successor", 1))  # which confirms it
        replica.swap = swap
        return Unknown(Hint.FAILED, "the reply was lost")

    async def stop_and_apply(found, *args):
        if found.frames:
            await stop()
        await apply(found, *args)

    twin = other.machine.clone("twin")
    replica.swap, replica._apply = (lose_the_reply, stop_and_apply) if by_poll else (swap_and_stop, apply)
    writing = node.spawn(node.db.put("lost", 1))
    await asyncio.wait_for(reached.wait(), 5)
    node.pause(), other.crash()
    bucket.objects = backup
    other = await world.start(twin.name, follow=False)
    for n in range(regrown_rounds):
        await other.run(other.db.put("other", Random(n).randbytes(600).hex()))
        await asyncio.sleep(0.5)  # so that `head` sheds its older rounds
    await other.run(other.db.snapshot())
    await neighbour.run(neighbour.db.sync())
    node.resume(), may_go_on.set()
    return node, writing


@any_copy
@pytest.mark.parametrize("by_poll", [False, True], ids=["its own swap", "a poll"])
@pytest.mark.parametrize("regrown_rounds", [2, 40], ids=["replayed", "restored"])
@virtual
async def test_a_lost_write_that_a_neighbour_has_passed_is_not_called_saved(joining, regrown_rounds, by_poll):
    with World(tuning=replace(RESTORING, kept_rounds=4, inline_min_bytes=0)) as world:
        node, writing = await pass_a_lost_write(world, joining, regrown_rounds, by_poll)
        with suppress(OutcomeUnknown, Diverged):
            saved = await writing
            assert (await node.run(node.db.get("lost"))).version == saved.commit
