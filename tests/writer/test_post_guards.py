"""What a post's sender may conclude from its replies, and which posts a combiner must leave alone."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from bucketlog import Conflict, OutcomeUnknown, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog.protocol.proposals import Post, Proposal, Turn, decode_posts, new_id
from bucketlog.tuning import Tuning
from bucketlog.writer.call.pending import SendGuard, Write
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def head_in(world):
    return HeadBytes(world.bucket.read(names.HEAD)).whole()


def name_a_combiner(world, crowd=0):
    """It does nothing."""
    head = head_in(world)
    at = head.position
    frame = Draft(at.lineage, at.commit, at.digest).frame(at, world.bucket.time())
    world.bucket.write(names.HEAD, head.then(frame, head.index, CombinerInfo(b"other", crowd=crowd), Tuning()).encode())


def ring(world, lifetime_s):
    at, random = head_in(world).position, Random(len(world.bucket.requests))
    request = replace(build_request({"rung": 1}), lineage=at.lineage)
    proposal = Proposal(new_id(at.round, 512, random), at.round, at.chain, "", request)
    key = names.new_post(at.round, proposal.id, 1, random)
    world.bucket.write(names.BELL, Post(b"far", world.bucket.time() + lifetime_s, [proposal], key).encode(at))


@pytest.mark.parametrize(
    ("faults", "ending"),
    [
        ([], Unavailable),
        ([("lost_reply", names.BELL, 0)], OutcomeUnknown),
        ([("lost_reply", names.inbox_shard(0), 0)], OutcomeUnknown),
        ([("denied", names.inbox_shard(0), 0)], OutcomeUnknown),
        ([("latency", names.BELL, 0)], OutcomeUnknown),
        ([("latency", names.inbox_shard(0), 1)], OutcomeUnknown),
    ],
)
@virtual
async def test_a_posted_write_is_refused_only_if_no_byte_of_any_post_or_ring_left(faults, ending):
    with World() as world:
        a = await world.start("a", follow=False, timeout=3)
        name_a_combiner(world)
        for kind, prefix, skip in faults:
            world.bucket.inject(kind, "PUT", prefix, skip=skip, count=1)
        world.bucket.inject("unsent", "PUT")
        with pytest.raises((Unavailable, OutcomeUnknown)) as error:
            await a.db.put("k", 1)
        assert error.type is ending


@pytest.mark.parametrize("has_expired", [False, True])
@virtual
async def test_a_racer_takes_a_ring_along_unless_it_has_expired(has_expired):
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 0)
        ring(world, -1 if has_expired else 60)
        for number in range(3):
            await a.db.put("k", number)
        assert (await a.db.get("rung")).exists != has_expired
        assert checkout_of(a.db).health.has_role != has_expired


@pytest.mark.parametrize("paused_s", [1, 8])
@virtual
async def test_a_combiner_that_is_paused_just_before_a_round_leaves_out_the_posts_that_expire(paused_s):
    with World() as world:
        a = await world.start("a")
        rounds = checkout_of(a.db)._committer.writer.rounds
        await a.db.put("k", 0)
        prepare, pauses = rounds.prepare, []

        async def prepare_slowly(*args):
            await prepare(*args)
            if checkout_of(a.db)._committer.writer._listener.room.proposals() and not pauses:
                pauses.append(await asyncio.sleep(paused_s))

        rounds.prepare = prepare_slowly
        ring(world, 5)
        for number in range(3):
            await a.db.put("k", number)
        await asyncio.sleep(10)
        assert pauses and (await a.db.get("rung")).exists == (paused_s < 5)


@virtual
async def test_a_large_write_asks_for_a_turn_and_is_never_posted():
    with World(tuning=Tuning(large_keys=2, shared_keys=2)) as world:
        a = await world.start("a", follow=False)
        name_a_combiner(world)
        await a.db.commit(put=dict.fromkeys("ijk", 1))
        store_id, keys = head_in(world).position.store_id, world.bucket.keys(names.inbox_shard(0))
        posts = [post for key in keys for post in decode_posts(store_id, world.bucket.read(key))]
        entries = [entry for post in posts for entry in post.entries]
        assert {type(entry) for entry in entries} == {Turn}


@virtual
async def test_a_write_whose_swap_can_no_longer_land_is_refused_with_no_cancellation():
    with World() as world:
        a, b = await world.start("a", follow=False, timeout=3), await world.start("b")
        swap = world.bucket.inject("hang", "PUT", names.HEAD, client="a", count=1)
        world.bucket.inject("unsent", "PUT", client="a")
        writing = a.spawn(a.db.put("k", 1))
        await swap.reached()
        await b.db.put("other", 1)
        with pytest.raises(Unavailable) as error:
            await writing
        assert error.type is Unavailable


@virtual
async def test_a_write_is_sent_and_judged_only_at_the_head_that_it_has_read_up_to():
    with World() as world:
        checkout = checkout_of((await world.start("a", follow=False)).db)
        pending, older = checkout._committer.writer._pending, await checkout.sync()
        await checkout.commit(build_request({"k": 1}))
        await asyncio.sleep(1)  # until the driver has stopped
        pending.add(guarded := Write(build_request({"k": 2}, expect={"k": 1}), [], -1))
        pending.add(if_absent := Write(build_request({"k": 3}, expect={"k": 0}), [], -1))
        assert pending.ready(older) == [guarded, if_absent]  # the copy has moved on, and cannot say how things stood
        assert pending.ready(checkout.position) == [guarded]
        assert pending.ready(older) == [] and not guarded.has_ended
        SendGuard([guarded], None)
        name_a_combiner(world)
        assert pending.ready(await checkout.sync()) == []  # until it has looked for its verdict in that round


@virtual
async def test_a_write_keeps_the_lineage_that_its_caller_read():
    with World() as world:
        a = await world.start("a", follow=False)
        read_in = checkout_of(a.db).position.lineage
        await a.db.put("k", 1)
        await a.db.rewind(0)
        with pytest.raises(Conflict, match="rewound"):
            await checkout_of(a.db).commit(replace(build_request({"k": 2}), lineage=read_in))


@pytest.mark.parametrize("key", [names.BELL, names.inbox_shard(0)])
@virtual
async def test_a_post_or_a_ring_that_fails_is_sent_again_at_once(key):
    with World() as world:
        a = await world.start("a", follow=False)
        name_a_combiner(world)
        failure = world.bucket.inject("internal", "PUT", key, count=1)
        a.spawn(a.db.put("k", 1))
        await failure.reached()
        await asyncio.sleep(0.1)
        assert world.bucket.count("PUT", key) == 2


@virtual
async def test_a_crowd_does_not_ring():
    with World() as world:
        a = await world.start("a", follow=False)
        name_a_combiner(world, crowd=500)
        await a.db.put("k", 1)
        assert world.bucket.count("PUT", names.INBOX) and not world.bucket.count("PUT", names.BELL)


@virtual
async def test_a_large_write_that_has_not_been_brought_up_to_head_makes_no_round():
    with World(tuning=Tuning(large_keys=2)) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        swap = world.bucket.inject("hold", "PUT", names.HEAD, client="a", count=1)
        writing = a.spawn(a.db.commit(put=dict.fromkeys("ijk", 1), expect={"k": 0}))
        await swap.reached()
        await b.db.put("k", 2)
        rounds = checkout_of(a.db)._committer.writer.rounds

        async def miss_it_once(*args):  # as when it is added while the round is being prepared
            del rounds.prepare

        rounds.prepare = miss_it_once
        swap.release()
        with pytest.raises(Conflict):
            await writing
