"""Just as a restore switches its files, the checkout gains rounds that a rollback has lost. Time here is virtual."""

import asyncio
from functools import partial

import pytest
from support.narrow_stores import OWN, busy_store, regrow_and_stall_a_restore
from support.stalled_restores import RESTORING, any_copy, damage_the_state, stall_a_restore
from support.waiting import until_async

from bucketlog import Diverged, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def stop_at_the_switch(node):
    """Lets its restore go on to the switch of files, which then waits for the event that this gives."""
    offload, reached, may_switch = node.env.offload, asyncio.Event(), asyncio.Event()

    async def gated(work):
        if getattr(work, "func", work).__name__ == "publish":
            reached.set()
            await may_switch.wait()
        return await offload(work)

    node.env.offload = gated
    await asyncio.wait_for(reached.wait(), 60)
    return may_switch


async def require_divergence(node, key):
    await asyncio.sleep(5)
    with pytest.raises(Diverged):
        await node.run(node.db.get(key))


@any_copy
@virtual
async def test_whole_rounds_that_a_neighbour_shows_during_the_switch_are_checked(joining):
    with World(tuning=RESTORING) as world:
        node, hold, show_lost = await stall_a_restore(world, joining)
        world.bucket.heal(hold)
        may_switch = await stop_at_the_switch(node)
        await show_lost()
        may_switch.set()
        await require_divergence(node, "lost")


@any_copy
@pytest.mark.parametrize("regrown_rounds", [40, 0])
@virtual
async def test_rounds_that_a_neighbour_appends_to_a_state_that_a_repair_cannot_read_are_checked(
    joining, regrown_rounds
):
    with World(tuning=RESTORING) as world:
        node, hold, show_lost = await stall_a_restore(world, joining, damage_the_state, regrown_rounds)
        await show_lost()
        world.bucket.heal(hold)
        await require_divergence(node, "lost")


@virtual
async def test_a_recovery_does_not_leap_over_rounds_that_a_neighbour_shows_meanwhile():
    async def lose_head(node, writer):
        await writer.run(writer.db.gc(keep_history=0))
        del world.bucket.objects[names.HEAD]
        return aio.recover(node.machine.path, environment=node.env, bucket=node.bucket)

    with World(tuning=RESTORING) as world:
        node, hold, show_lost = await stall_a_restore(world, {}, lose_head)
        world.bucket.heal(hold)
        may_switch = await stop_at_the_switch(node)
        await show_lost()
        may_switch.set()
        await asyncio.sleep(30)
        await (later := node.machine.new_node()).run(later.open(follow=False, max_staleness=None))
        assert (await later.run(later.db.get("lost"))).exists
        assert names.HEAD not in world.bucket.objects


@pytest.mark.parametrize("by_layer", [False, True])
@virtual
async def test_an_answer_that_comes_during_the_switch_is_checked(by_layer):
    async with busy_store(section_keep_s=2, layer_log_bytes=30_000, inline_max_bytes=30_000) as store:
        node, bucket = await store.laptop(max_staleness=None, timeout=200), store.bucket
        await node.run(node.db.sync())
        polls = bucket.inject("missing", "GET", names.HEAD, client=node.name)
        backup, twins = dict(bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        answers = bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        writing = node.spawn(node.db.put(f"{OWN}lost", 1))
        await until_async(lambda: any(names.ANSWERS in key for key in bucket.objects), 5, 0.01)
        node.pause()
        bucket.heal(polls)
        bucket.inject("internal", "PUT", client=node.name)  # or the new log would take the write too
        bucket.heal(await regrow_and_stall_a_restore(store, node, backup, twins, by_layer))
        may_switch = await stop_at_the_switch(node)
        bucket.heal(answers)
        await writing
        bucket.heal(), may_switch.set()
        await require_divergence(node, f"{OWN}lost")


@pytest.mark.parametrize("by_layer", [False, True])
@virtual
async def test_thin_rounds_that_a_neighbour_shows_during_the_switch_are_checked(by_layer):
    async with busy_store(section_keep_s=2, layer_log_bytes=30_000, inline_max_bytes=30_000) as store:
        node, bucket = await store.laptop(max_staleness=None), store.bucket
        other = await store.second_process(node, max_staleness=None)
        await other.run(other.db.sync())
        follower = checkout_of(other.db).narrowing.follower()
        node.pause(), other.pause()
        backup, twins = dict(bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        await store.commit(put={f"{OWN}lost": 1})
        heard = await store.call(follower.reader.read(checkout_of(other.db).shown_position))
        bucket.inject("outage", client=other.name)
        bucket.heal(await regrow_and_stall_a_restore(store, node, backup, twins, by_layer))
        may_switch = await stop_at_the_switch(node)
        other.resume()
        await other.run(follower._take(heard, heard.rounds))  # as if it had been stopped with that reply in hand
        assert (await other.run(other.db.get(f"{OWN}lost"))).exists
        other.crash()
        bucket.heal(), may_switch.set()
        await require_divergence(node, f"{OWN}lost")


@pytest.mark.parametrize("meanwhile", ["the disk fills", "a neighbour sets out", "it does so as the round is noted"])
@virtual
async def test_an_answer_needs_no_room_but_is_not_believed_once_a_neighbour_may_pass_it(meanwhile):
    async with busy_store(section_keep_s=20) as store:
        node, bucket = await store.laptop(max_staleness=None), store.bucket
        await node.run(node.db.sync())
        bucket.inject("missing", "GET", names.HEAD, client=node.name)
        answers = bucket.inject("missing", "GET", names.ANSWERS, client=node.name)
        writing = node.spawn(node.db.put(f"{OWN}k", 1))
        await until_async(lambda: any(names.ANSWERS in key for key in bucket.objects), 5, 0.01)
        local, full = checkout_of(node.db)._local, store.writers[0]
        await asyncio.sleep(0.5)
        await full.run(full.db.sync())
        set_out, succeed = partial(local.claims.set_out, None, checkout_of(full.db).position), local.owed.succeed
        if meanwhile == "the disk fills":
            node.machine.set_free_bytes(0)
        elif meanwhile == "a neighbour sets out":
            set_out()
        else:
            local.owed.succeed = lambda *args: [set_out(), succeed(*args)][1]
        bucket.heal(answers)
        await asyncio.wait([writing], timeout=3)
        assert writing.done() == (meanwhile == "the disk fills")
        node.machine.set_free_bytes(None), bucket.heal()
        assert (await writing).commit == (await node.run(node.db.get(f"{OWN}k"))).version
