"""A writer asks for the spare beside its polls, or waits for the next round. Time here is virtual."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest
from support.counted_reads import is_spare
from support.lost_heads import go_on, in_step
from support.mirror_world import founder
from support.posters import beside_a_combiner, timed_put
from support.upkeep import head_of, until
from support.waiting import until_async

from bucketlog import OutcomeUnknown, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.polling import Polling
from bucketlog.replica.mirror_trust import NEVER
from bucketlog.stored_log import anchor
from bucketlog.stored_log.end_marks import PROMPT_SPARE_S
from bucketlog.writer.inbox.mailbox import OutgoingPost
from bucketlog.writer.policy.lookout import Lookout
from bucketlog.writer.policy.vocabulary import RequestResult
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.bucket import EXPRESS
from bucketlog_lab.simulation.world import World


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


async def rival_after(world, lose_spare):
    """The poster asks ahead. Then a saved round's spare goes, and `head` is put back, and takes another round."""
    (maker, poster, ahead), _ = await in_step(world, "maker", "poster", "ahead")
    await maker.db.snapshot()
    await poster.db.sync()
    head, confirmer = world.bucket.read(names.HEAD), checkout_of(poster.db)._log.confirmer
    maker.pause(), poster.pause()
    await go_on(ahead)
    world.bucket.inject("missing", "GET", client="poster", when=is_spare, count=1)
    confirmer.ask_ahead()
    await asyncio.sleep(0.05)
    await lose_spare(world, ahead)
    assert not world.bucket.read(names.spare_after(HeadBytes(head).header.position))
    ahead.crash()
    world.bucket.write(names.HEAD, head)
    maker.resume(), poster.resume()
    world.bucket.on_write = lambda key, _: is_spare(key) and maker.crash()
    world.bucket.inject("hang", "GET", names.ANCHOR, client="maker")
    maker.spawn(maker.db.put("owner", "second", if_absent=True))
    await until_async(lambda: maker.crashed, 5, 0.005)
    world.bucket.on_write, frame = None, head_of(world).frames[-1]
    await poster.run(poster.db.sync())
    return poster, confirmer, frame


async def empty(world, _):
    world.bucket.objects.clear()


async def collect(_, node):
    await node.db.gc(keep_history=0)


@pytest.mark.parametrize("lose_spare", [empty, collect])
@virtual
async def test_a_poster_that_asked_ahead_confirms_no_rival(lose_spare):
    with World() as world:
        poster, confirmer, frame = await rival_after(world, lose_spare)
        with pytest.raises(Unavailable, match=r"put back|have been deleted"):
            await poster.run(confirmer.confirm_verdict(frame, frame.lineage, NEVER, None))


@virtual
async def test_nobody_stores_a_spare_that_a_far_writer_relies_on_before_checking_the_anchor():
    with World() as world:
        _, poster = await beside_a_combiner(world)
        await poster.run(poster.db.put("k", 0))
        await asyncio.sleep(0.5)
        at, held = head_of(world).position, world.bucket.inject("hold", "GET", names.ANCHOR)
        writing = poster.spawn(poster.db.put("k", 1))
        await until(lambda: head_of(world).position.commit > at.commit)
        await asyncio.sleep(1.5)
        assert not world.bucket.read(names.spare_after(at)) and not writing.done()
        world.bucket.heal(held)
        assert (await writing).commit == at.commit + 1


async def held_post(world, node, work):
    post = world.bucket.inject("hold", "PUT", names.INBOX, client=node.name)
    doing = node.spawn(work)
    await post.reached()
    return doing, post


def id_of_write(node):
    [write] = checkout_of(node.db)._writer._pending.waiting()
    return write.id.hex()


def pass_head(world, *blind):
    """The anchor now says that `head` was put back, but those nodes cannot read it."""
    at = (head := head_of(world)).position
    world.bucket.write(names.ANCHOR, anchor.Reached(at.round + 100, head.index.home.id).encode(at.store_id))
    for node in blind:
        world.bucket.inject("hang", "GET", names.ANCHOR, client=node.name)


@pytest.mark.parametrize("asks_later", [False, True])
@virtual
async def test_a_writer_reads_the_anchor_itself_unless_all_its_posts_asked_for_it_first(asks_later, monkeypatch):
    with World() as world:
        combiner, poster = await beside_a_combiner(world, 0.0)
        writing, first = await held_post(world, poster, poster.db.put("k", 1))
        if asks_later:
            monkeypatch.setattr(Lookout, "wants_anchor_first", True)
            [write] = (writer := checkout_of(poster.db)._writer)._pending.waiting()
            with patch.object(OutgoingPost, "send", AsyncMock(return_value=RequestResult.DONE)):
                await poster.run(writer._send([write], None))
                await asyncio.sleep(0.01)
        pass_head(world, combiner)
        world.bucket.heal(first)
        with pytest.raises(OutcomeUnknown, match="recover"):
            await writing


@pytest.mark.parametrize("far", ["settler", "writer"])
@virtual
async def test_a_spare_vouches_for_no_verdict_on_anothers_proposal(far):
    """A near writer's commit lands before a far settler's cancellation, or the other way round."""
    with World() as world:
        combiner, poster = await beside_a_combiner(world)
        await poster.run(poster.db.put("k", 0))
        near = await world.start("near")
        writer, settler = (near, poster) if far == "settler" else (poster, near)
        writing, post = await held_post(world, writer, writer.db.put("k", 1))
        id = id_of_write(writer)
        settling, cancellation = await held_post(world, settler, settler.db.outcome(id))
        pass_head(world, combiner, near)
        world.bucket.heal(post if far == "settler" else cancellation)
        with pytest.raises(OutcomeUnknown, match="recover") as doubt:
            await (settling if far == "settler" else writing)
        assert doubt.value.id == id


async def lose_to_a_collected_rival(world, maker, ahead, before, spare):
    """The held `spare` is of the round in `head`. The log goes on without that round, and then it is put back."""
    await spare.reached()
    await asyncio.sleep(0.1)
    maker.pause()
    head = world.bucket.read(names.HEAD)
    world.bucket.write(names.HEAD, before)
    await ahead.run(go_on(ahead))
    await ahead.run(ahead.db.gc(keep_history=0))
    ahead.crash()
    world.bucket.write(names.HEAD, head)
    world.bucket.heal(spare)


@virtual
async def test_a_maker_whose_spare_is_late_reads_the_anchor_again():
    with World() as world:
        (maker, ahead), before = await in_step(world, "maker", "ahead")
        spare = world.bucket.inject("hold", "PUT", client="maker", when=is_spare)
        writing = maker.spawn(maker.db.put("owner", "second", if_absent=True))
        await lose_to_a_collected_rival(world, maker, ahead, before, spare)
        maker.resume()
        with pytest.raises(OutcomeUnknown, match="recover"):
            await writing


@virtual
async def test_a_late_spare_is_checked_again_if_the_anchor_could_not_be_read_before_it():
    with World() as world:
        (maker, ahead), before = await in_step(world, "maker", "ahead")
        confirmer = checkout_of(maker.db)._log.confirmer
        confirm_swap = confirmer.confirm_swap
        confirmer.confirm_swap = lambda *args, **_: confirm_swap(*args, anchor_first=True)  # as for a far poster
        world.bucket.inject("missing", "GET", names.ANCHOR, client="maker")
        spare = world.bucket.inject("hold", "PUT", client="maker", when=is_spare)
        writing = maker.spawn(maker.db.put("owner", "second", if_absent=True))
        await lose_to_a_collected_rival(world, maker, ahead, before, spare)
        maker.resume()
        with pytest.raises(OutcomeUnknown, match="recover"):
            await writing


@virtual
async def test_a_late_spare_does_not_vouch_for_the_anchor():
    with World() as world:
        (maker, poster, ahead), before = await in_step(world, "maker", "poster", "ahead")
        confirmer, began = checkout_of(poster.db)._log.confirmer, poster.env.moment()
        spare = world.bucket.inject("hold", "PUT", client="maker", when=is_spare)
        maker.spawn(maker.db.put("owner", "second", if_absent=True))
        await lose_to_a_collected_rival(world, maker, ahead, before, spare)
        await poster.run(poster.db.sync())
        frame = head_of(world).frames[-1]
        with pytest.raises(Unavailable, match="recover"):
            await poster.run(confirmer.confirm_verdict(frame, frame.lineage, began, None, anchor_first=True))


@virtual
async def test_a_collection_deletes_no_spare_while_a_read_of_the_old_anchor_may_count():
    with World() as world:
        (node,), head = await in_step(world, "a")
        await go_on(node)
        raised = []
        world.bucket.on_write = lambda key, _: key == names.ANCHOR and raised.append(true_time())
        node.spawn(node.db.gc(keep_history=0))
        await until_async(lambda: not world.bucket.read(names.spare_after(HeadBytes(head).header.position)), 20, 0.01)
        assert true_time() - raised[0] > PROMPT_SPARE_S


@virtual
async def test_a_near_writer_delays_no_spare():
    with World() as world:
        combiner, poster = await beside_a_combiner(world, 0.0)
        world.bucket.inject("hold", "GET", names.ANCHOR, client=combiner.name)
        assert await timed_put(poster) < 0.3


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
async def test_a_late_maker_does_not_call_a_round_unsaved_that_others_have_built_on():
    with World() as world:
        (maker, other), _ = await in_step(world, "maker", "other")
        spare = world.bucket.inject("hold", "PUT", client="maker", when=is_spare)
        writing = maker.spawn(maker.db.put("k", 1))
        await spare.reached()
        maker.pause()
        head = world.bucket.read(names.HEAD)
        await go_on(other)
        await other.db.gc(keep_history=0)
        world.bucket.write(names.HEAD, head)
        world.bucket.heal()
        maker.resume()
        await asyncio.gather(writing, return_exceptions=True)
        assert b"was put back" in (notice := world.bucket.read(names.HEAD)) and b"/segments/" not in notice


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
