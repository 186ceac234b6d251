"""A writer asks for the spare and the anchor beside its polls, or waits for the next round. Time here is virtual."""

import asyncio
from statistics import median

import pytest
from copies.test_head_from_before_a_collection import go_on
from copies.test_rival_rounds import in_step
from mirror.mirror_world import founder, watcher
from mirror.test_mirror_inbox import combiner_and_writers
from replica.test_shared_checks import is_spare
from upkeep_helpers import head_of, until
from waiting import until_async

from bucketlog import OutcomeUnknown
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.polling import Polling
from bucketlog.replica.mirror_trust import NEVER
from bucketlog.replica.replica import RivalRound
from bucketlog.stored_log import anchor
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.bucket import EXPRESS
from bucketlog_lab.simulation.world import World


async def beside_a_combiner(world, distance_s=0.2):
    """Gives the combiner, and a follower that must post."""
    world.bucket.distances_s["poster"] = distance_s
    poster = await watcher(world, "poster", timeout=10)
    combiner, _ = await combiner_and_writers(world, 3)
    await asyncio.sleep(1)
    return combiner, poster


async def timed_put(node):
    began = true_time()
    await node.run(node.db.put("k", began))
    return true_time() - began


@virtual
async def test_a_far_writer_spends_no_trip_on_the_spare():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        _, poster = await beside_a_combiner(world)
        assert median([await timed_put(poster) for _ in range(7)]) < 0.5  # with that trip it takes 0.6 s


@pytest.mark.parametrize("has_mirror", [False, True])
@virtual
async def test_no_poster_calls_a_round_saved_before_it_has_its_spare(has_mirror):
    with World() as world:
        if has_mirror:
            await founder(world, follow=False)
        _, poster = await beside_a_combiner(world)
        before, held = poster.db.position.commit, world.bucket.inject("hold", "PUT", when=is_spare)
        writing = poster.spawn(poster.db.put("k", 1))
        await asyncio.sleep(0.7)
        assert poster.db.position.commit > before
        await asyncio.sleep(3)
        assert not writing.done()
        world.bucket.heal(held)
        assert (await writing).commit == before + 1


@virtual
async def test_a_round_leaves_for_the_mirror_beside_its_spare():
    with World() as world:
        owner, _ = await founder(world, follow=False)
        before = world.bucket.count("PUT", EXPRESS)
        held = world.bucket.inject("hold", "PUT", when=is_spare)
        writing = owner.spawn(owner.db.put("k", 1))
        await asyncio.sleep(0.2)
        assert world.bucket.count("PUT", EXPRESS) > before
        world.bucket.heal(held)
        await writing


@virtual
async def test_a_poll_of_the_mirror_does_not_show_that_a_late_spare_was_in_time_for_a_recovery():
    with World() as world:
        await founder(world, follow=False)
        _, poster = await beside_a_combiner(world, 0.0)
        held = world.bucket.inject("hold", "PUT", when=is_spare)
        before, writing = poster.db.position.commit, poster.spawn(poster.db.put("k", 1))
        world.bucket.inject("outage", "GET", names.HEAD)
        await until(lambda: poster.db.position.commit > before)
        await asyncio.sleep(2.2)
        world.bucket.heal(held)
        with pytest.raises(OutcomeUnknown):
            await writing


async def confirms_a_rival_by_an_early_read(world):
    """The anchor is read just before a collection raises it. Then `head` is put back, and takes a round."""
    world.bucket.latency_s = 0.002
    (maker, reader, ahead), head = await in_step(world, "maker", "reader", "ahead")
    await go_on(ahead)
    raising = world.bucket.inject("hold", "PUT", names.ANCHOR, count=1)
    ahead.spawn(ahead.db.gc(keep_history=0))
    await raising.reached()
    log = checkout_of(reader.db)._log

    async def ask():
        log.confirmer.ask_ahead()
        await asyncio.sleep(0.01)

    world.bucket.inject("missing", "GET", client="reader", when=is_spare, count=1)
    await reader.run(ask())
    world.bucket.heal()
    spare = names.spare_after(HeadBytes(head).header.position)
    await until_async(lambda: not world.bucket.read(spare), 5, 0.005)
    ahead.crash()
    world.bucket.write(names.HEAD, head)
    world.bucket.on_write = lambda key, _: is_spare(key) and maker.crash()
    world.bucket.inject("hang", "GET", names.ANCHOR, client="maker")
    maker.spawn(maker.db.put("owner", "second"))
    await until_async(lambda: maker.crashed, 5, 0.005)
    world.bucket.on_write, frame = None, head_of(world).frames[-1]
    await reader.run(reader.db.sync())
    try:
        await reader.run(log.confirmer.confirm_verdict(frame, frame.lineage, NEVER, None))
    except RivalRound:
        return False
    return True


@pytest.mark.parametrize("raising_waits", [True, False])
@virtual
async def test_no_early_read_of_the_anchor_outlasts_the_wait_after_a_raise(monkeypatch, raising_waits):
    if not raising_waits:
        monkeypatch.setattr(anchor, "RAISING_WAIT_S", 0)
    with World() as world:
        assert await confirms_a_rival_by_an_early_read(world) is not raising_waits


@virtual
async def test_a_maker_does_not_call_a_round_unsaved_that_a_poster_may_have_reported():
    with World() as world:
        combiner, poster = await beside_a_combiner(world, 0.0)
        at = head_of(world).position
        look = world.bucket.inject("hold", "GET", names.ANCHOR, client=combiner.name)
        assert await poster.run(poster.db.put("k", 1))
        world.bucket.write(names.ANCHOR, anchor.Reached(at.round + 9).encode(at.store_id))
        world.bucket.heal(look)
        await asyncio.sleep(1)
        assert b"was put back" in world.bucket.read(names.HEAD) and world.bucket.read(names.spare_after(at))


@virtual
async def test_in_a_large_fleets_busy_log_writers_take_the_next_round_for_proof():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, random = [await world.start(f"m{number}") for number in range(40)], world.bucket.random
        counted = Polling(machines=5000, checkouts=10_000, counted_at=world.bucket.time())
        await nodes[0].run(checkout_of(nodes[0].db).update(lambda view: counted.replacing(view, "count")))
        writes = []
        for number in range(500):
            if number == 200:
                world.bucket.requests.clear()
            node = nodes[number % len(nodes)]  # so that each has one write under way
            writes.append(node.spawn(node.db.put("k", number)))
            await asyncio.sleep(random.expovariate(60))
        checks = [sent for sent in world.bucket.requests if sent.method == "GET" and sent.key.startswith("lineages/")]
        await asyncio.gather(*writes)
        assert len(checks) < 100  # the combiner reads the anchor for each of about 35 rounds


@virtual
async def test_an_anchor_that_is_always_refused_slows_only_a_processs_first_write():
    with World() as world:
        node = await world.start("a")
        usual_s = [await timed_put(node) for _ in range(2)][-1]
        world.bucket.inject("slow_down", "GET", names.ANCHOR)
        await timed_put(node)
        assert max([await timed_put(node) for _ in range(5)]) < usual_s + 0.15
