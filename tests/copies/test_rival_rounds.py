"""In a store that waits for its spares, an old `head` comes back and takes a write."""

import asyncio
from unittest import mock

import pytest
from support.lost_heads import idle, in_step
from support.places import FAR, HOME, recover_to, start_at
from support.upkeep import head_of, joined_records

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable
from bucketlog.protocol.head import CombinerInfo
from bucketlog.replica.confirmation import Confirmer
from bucketlog.writer.policy.machine import Machine
from bucketlog_lab.simulation import records, virtual
from bucketlog_lab.simulation.scenario import simulate
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        world.bucket.is_like_minio = True
        yield world


@virtual
async def test_a_checkout_that_read_a_rival_round_does_not_recover_without_the_saved_one(world):
    (saver, rival, reader), head = await in_step(world, "saver", "rival", "reader")
    await saver.db.put("saved", 1)
    await asyncio.sleep(5)
    world.bucket.write("head", head)
    spare = world.bucket.inject("hold", "PUT", "lineages/", client="rival")
    writing = rival.spawn(rival.db.put("unsaved", 1))
    await spare.reached()
    with mock.patch.object(Confirmer, "before_showing", mock.AsyncMock()):  # as in an older release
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


async def swap_and_die(world, head, node, write):
    """That `head` comes back and takes the write. Its maker is killed before it can store a spare, or find one."""
    world.bucket.write("head", head)
    spare = world.bucket.inject("hold", "PUT", "lineages/", client=node.name)
    node.spawn(write)
    await spare.reached()
    node.crash()


async def saved_unknowingly(world, saver, builder):
    """Gives the saver's call, paused before it hears of its swap, on which the builder has gone on."""
    reply = world.bucket.inject("hang_reply", "PUT", "head", client=saver.name)
    writing = saver.spawn(saver.db.put("saved", 1))
    await reply.reached()
    saver.pause()
    await asyncio.sleep(0.1)
    await builder.db.put("later", 1)
    world.bucket.heal()
    return writing


@virtual
async def test_a_rival_round_does_not_prove_that_a_write_never_landed(world):
    (saver, builder, rival), head = await in_step(world, "saver", "builder", "rival")
    writing = await saved_unknowingly(world, saver, builder)
    await swap_and_die(world, head, rival, rival.db.put("unsaved", 1))
    saver.resume()
    with pytest.raises(OutcomeUnknown):
        await writing
    await recover_to(builder, None, discard=True)
    assert set(await joined_records(world)) == {"first", "saved", "later"}


@virtual
async def test_a_cancellation_in_a_rival_round_settles_no_outcome(world):
    (saver, builder, rival, asker), head = await in_step(world, "saver", "builder", "rival", "asker")
    await saved_unknowingly(world, saver, builder)
    id = id_under_way(saver)
    await swap_and_die(world, head, rival, rival.db.outcome(id))
    with pytest.raises(OutcomeUnknown, match="two writes"):
        await asker.db.outcome(id)


@virtual
async def test_keys_that_only_read_learn_an_outcome_once_its_round_has_a_spare(world):
    (builder, maker, reader), head = await in_step(world, "builder", "maker", "reader")
    await swap_and_die(world, head, maker, maker.db.put("k", 1))
    world.bucket.inject("denied", "PUT", client="reader")
    with pytest.raises(OutcomeUnknown):
        await reader.db.outcome(id_under_way(maker))
    await builder.db.put("later", 1)
    assert (await reader.db.outcome(id_under_way(maker))).saved


@virtual
async def test_a_precondition_is_not_judged_by_a_rival_round(world):
    (saver, rival, writer), head = await in_step(world, "saver", "rival", "writer")
    await saver.db.put("saved", 1)
    with mock.patch.object(Machine, "_terms", lambda *_: CombinerInfo(b"combiner")):  # so that the writer posts
        await swap_and_die(world, head, rival, rival.db.put("free", 1))
    with pytest.raises(Unavailable, match="two writes"):
        await writer.db.commit(put={"free": 2}, expect={"free": 0})


@virtual
async def test_a_write_is_not_sent_while_its_refusal_waits_for_a_spare(world):
    (maker, writer), _ = await in_step(world, "maker", "writer")
    with mock.patch.object(Machine, "_terms", lambda *_: CombinerInfo(b"combiner")):
        await maker.db.put("free", 1)
    with pytest.raises(Conflict):
        await writer.db.commit(put={"free": 2}, expect={"free": 0})
    assert world.bucket.count("PUT", "inbox/", "writer") == world.bucket.count("PUT", "head", "writer") == 0


def id_under_way(node):
    [write] = node.db._checkout._unsettled.under_way.writes
    return write.id.hex()


@virtual
async def test_a_write_whose_round_loses_the_spare_to_a_later_swap_is_made_again(world):
    (first, second), head = await in_step(world, "first", "second")
    spare = world.bucket.inject("hold", "PUT", "lineages/", client="first")
    writing = first.spawn(first.db.commit(add={"n": 1}))
    await spare.reached()
    world.bucket.write("head", head)
    await second.db.commit(add={"n": 10})
    world.bucket.heal()
    assert (await writing).totals == {"n": 11}


@pytest.mark.parametrize("reading", ["sync", "join", "read only"])
@virtual
async def test_no_checkout_shows_a_rival_round(world, reading):
    (saver, rival, reader), head = await in_step(world, "saver", "rival", "reader")
    await saver.db.put("saved", 1)
    await swap_and_die(world, head, rival, rival.db.put("unsaved", 1))
    if reading == "read only":
        world.bucket.inject("denied", "PUT", client="reader")
    with pytest.raises(Unavailable, match="two writes"):
        await (world.start("new") if reading == "join" else reader.db.sync())
    assert reader.db.position.commit == 1


@virtual
async def test_keys_that_only_read_are_shown_a_killed_writers_round_once_another_reader_has_stored_its_spare(world):
    (maker, reader, other), head = await in_step(world, "maker", "reader", "other")
    await swap_and_die(world, head, maker, maker.db.put("k", 1))
    world.bucket.inject("denied", "PUT", client="reader")
    with pytest.raises(Unavailable):
        await reader.db.sync()
    assert (await other.db.sync()).commit == (await reader.db.sync()).commit == 2


@virtual
async def test_a_reader_on_amazon_asks_for_no_spare(world):
    [writer], _ = await in_step(world, "writer")
    world.bucket.is_like_minio = False
    [reader] = await idle(world, "reader")
    await writer.db.put("k", 1)
    before = world.bucket.count("GET", "lineages/", "reader")
    assert (await reader.db.sync()).commit == 2
    assert world.bucket.count("GET", "lineages/", "reader") == before


def test_a_simulated_store_keeps_its_promises_when_a_stale_swap_makes_head_again():
    disaster = {"is_like_minio": True, "loses_bucket": True, "holds_a_swap": True}
    results = [simulate(seed, only=list(records.ACTIVITIES), fault_phase_s=8, **disaster) for seed in range(8)]
    assert [violation for result in results for violation in result.violations] == []
    assert any(result.reached["rival stopped"] for result in results)


@virtual
async def test_a_false_404_shows_no_rival_round_at_an_unlisted_endpoint(world):
    (saver, rival), head = await in_step(world, "saver", "rival")
    unlisted = world.bucket.place(HOME, FAR)
    unlisted.objects, unlisted.is_like_minio = world.bucket.objects, True
    await saver.db.put("saved", 1)
    await swap_and_die(world, head, rival, rival.db.put("unsaved", 1))
    world.bucket.inject("missing", "GET", "lineages/", client="reader")
    with pytest.raises(Unavailable):
        await start_at(world, "reader", HOME, FAR)


@virtual
async def test_a_clone_that_was_taken_before_its_last_spare_is_read(world):
    [maker], head = await in_step(world, "maker")
    await swap_and_die(world, head, maker, maker.db.put("k", 1))
    clone = world.bucket.place(HOME, FAR)
    clone.objects, clone.is_like_minio = dict(world.bucket.objects), True
    assert await (await start_at(world, "reader", HOME, FAR)).db.get("k")
    assert clone.read("head") == world.bucket.read("head")


@virtual
async def test_keys_that_only_read_are_not_given_a_live_clones_outcome(world):
    (writer, asker), _ = await in_step(world, "writer", "asker")
    await asker.db.close()
    world.bucket.place(HOME, FAR).objects = world.bucket.place(HOME, "https://other").objects = dict(
        world.bucket.objects
    )
    await writer.db.put("saved", 1)
    id = head_of(world).frames[-1].ids()[-1].hex()
    clone = (await start_at(world, "clone", HOME, FAR)).db
    await clone.endpoints(add=[FAR], force=True)
    assert not (await clone.outcome(id)).saved
    world.bucket.inject("denied", "PUT")
    with pytest.raises(OutcomeUnknown, match="not among the store's"):
        await (await start_at(world, "asker", HOME, "https://other")).db.outcome(id)
