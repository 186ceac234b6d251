"""Guards that only a rare coincidence reaches, each brought about on purpose."""

import asyncio
from random import Random

import pytest
from support.listening import start_listening, waiting_at

from bucketlog.errors import Corrupt, Diverged
from bucketlog.leases.watching.expiry import survey
from bucketlog.leases.watching.observations import Observations
from bucketlog.local import table_set
from bucketlog.protocol import names
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, wrap
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.proposals import Post, Proposal, Request, new_id
from bucketlog.tuning import Tuning
from bucketlog.writer.round.sealing import Sealer
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_copy_that_does_not_add_up_to_its_digest_judges_no_write():
    with World(tuning=Tuning(tail_changes=2)) as world:
        a = await world.start("a", follow=False)
        await a.db.commit(put={"count": 41, "other": 1, "third": 2})
        await a.db.close()
        for path in a.machine.path.glob(".bucketlog/shelves/*/list"):  # each checksum holds, yet every table is gone
            path.write_bytes(
                wrap(Kind.LOCAL_STATE, bytes.fromhex(path.parent.name), NO_LINEAGE, pack(table_set._List([])))
            )
        a = await world.start("a", follow=False)
        assert a.db._checkout.local.view().get(b"count") is None
        try:
            await a.db.commit(add={"count": 1})
        except Corrupt:
            await a.db.commit(add={"count": 1})
        assert (await (await world.start("b")).db.get("count")).value == 42


@pytest.mark.parametrize("paused_before_the_fetch", [False, True])
@virtual
async def test_a_combiner_that_wakes_late_drops_the_posts_that_have_expired(paused_before_the_fetch):
    with World() as world:
        checkout = (await world.start("a", follow=False)).db._checkout
        at = await checkout.sync()
        proposal = Proposal(new_id(at.round, 512, Random(0)), at.round, at.chain, "", Request(), b"writer")
        post = Post(b"writer", world.bucket.time() + 5, [proposal])
        world.bucket.write(names.new_post(at.round, proposal.id, 1, Random(0)), post.encode(at))
        await asyncio.sleep(10 * paused_before_the_fetch)
        listener = start_listening(checkout, at)
        await asyncio.sleep(1)
        assert listener.room.is_empty == paused_before_the_fetch
        assert waiting_at(listener, world.bucket.time()) == ([] if paused_before_the_fetch else [proposal])
        await asyncio.sleep(10)
        assert waiting_at(listener, world.bucket.time()) == []


@pytest.mark.parametrize("is_same_log", [True, False])
@virtual
async def test_a_segment_is_listed_only_by_the_log_that_its_rounds_belong_to(is_same_log):
    with World() as world:
        checkout = (await world.start("a", follow=False)).db._checkout
        start = await checkout.head()
        draft = Draft(start.position.lineage, start.position.commit, start.position.digest)
        ours, theirs = (
            start.then(
                draft.frame(start.position, start.position.time + later_s), start.index, CombinerInfo(), Tuning()
            )
            for later_s in (1, 2)
        )
        sealer = Sealer(checkout.client)
        sealer.start_if_due(ours, due_bytes=1)
        await sealer.wait(None)
        listed = [segment.last_chain for segment in sealer.index_of(ours if is_same_log else theirs).segments]
        assert listed == ([ours.position.chain] if is_same_log else [])


@virtual
async def test_an_old_copy_takes_no_heartbeat_for_dead():
    """After a recovery that it has not seen, a heartbeat with no grant in this copy may be a live holder's."""
    with World() as world:
        checkout = (await world.start("a", follow=False)).db._checkout
        await checkout.sync()
        world.bucket.write(heartbeat := f"{names.HEARTBEATS}{0:015d}-{0:016x}", b"")
        await asyncio.sleep(checkout.env.tuning.max_ttl_s + 1)
        assert (await survey(checkout, Observations(checkout))).dead == []
        await checkout.sync()
        assert (await survey(checkout, Observations(checkout))).dead == [heartbeat]


@virtual
async def test_a_process_notices_the_loss_of_a_write_that_it_saved_but_could_not_keep():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        hold = world.bucket.inject("hold_reply", "PUT", "head")
        backup, writing = dict(world.bucket.objects), a.spawn(a.db.put("k", "lost"))
        await hold.reached()
        a.machine.set_free_bytes(0)
        world.bucket.heal()
        await writing
        a.machine.set_free_bytes(None)
        world.bucket.objects = backup
        await b.db.put("k", "in its place")
        with pytest.raises(Diverged):
            await a.db.sync()


@virtual
async def test_a_new_process_notices_that_its_copy_is_ahead_of_the_bucket():
    with World() as world:
        a = await world.start("a", follow=False)
        backup = dict(world.bucket.objects)
        await a.db.put("k", "lost")
        await a.db.close()
        world.bucket.objects = backup
        with pytest.raises(Diverged):
            await (await world.start("a", follow=False)).db.sync()
