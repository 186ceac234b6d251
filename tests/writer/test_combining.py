"""Contended writes go through a combiner, and survive its failure. Time here is virtual."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace
from support.crowds import front, s3_world, start_writers, the_combiner, total

from bucketlog import Error, OutcomeUnknown
from bucketlog.api.database import checkout_of
from bucketlog.checkout.contention import PlaceInQueue
from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog.tuning import Tuning
from bucketlog.writer.round.builder import RoundBuilder
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def test_delta_rs_many_writers_are_each_saved_once_with_few_requests():
    """A quarter of all seeds miss the limit, by up to a third."""
    counts = sorted(requests_for_each_of_many_writers(seed) for seed in range(6))
    assert counts[2] < 30 and counts[3] < 1.2 * 30 and counts[-1] < 1.6 * 30


@virtual
async def requests_for_each_of_many_writers(seed):
    with s3_world(seed=seed) as world:
        ahead = await world.start("ahead")
        nodes = [await world.start(f"m{n}", follow=False) for n in range(200)]
        for _ in range(10):
            await asyncio.gather(*(ahead.db.put("earlier", n) for n in range(100)))
        await asyncio.gather(*(node.db.sync() for node in nodes[50:]))
        requests, rounds = world.bucket.count(), front(world).position.round
        saved = await asyncio.gather(*(node.db.put(node.name, 1) for node in nodes))
        assert sorted(write.commit for write in saved) == list(range(1001, 1201))
        assert front(world).position.round - rounds < 25
        return (world.bucket.count() - requests) / len(nodes)


@virtual
async def test_the_combiner_steps_down_and_stops_listing_when_the_inbox_is_quiet():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 10, 5)
        await the_combiner(nodes)
        await asyncio.gather(*writing)
        await asyncio.sleep(2)
        listings = world.bucket.count("LIST", names.INBOX)
        await asyncio.sleep(5)
        assert not any(node.db.is_combining for node in nodes)
        await asyncio.sleep(Tuning().standing_s)
        assert (front(world).combining.combiner, world.bucket.count("LIST", names.INBOX)) == (b"", listings)
        assert await total(world) == 50


@pytest.mark.parametrize("fate", ["crashes", "is paused", "closes", "cannot list", "is cut off"])
@virtual
async def test_writers_go_on_when_the_combiner(fate):
    with s3_world() as world:
        nodes, writing = await start_writers(world, 20, 30)
        await asyncio.sleep(1)
        combiner = await the_combiner(nodes)
        writing.pop(nodes.index(combiner)).cancel()
        match fate:
            case "crashes":
                combiner.crash()
            case "is paused":
                combiner.pause()
                asyncio.get_running_loop().call_later(3, combiner.resume)
            case "closes":
                await combiner.run(combiner.db.close())
            case "cannot list":
                world.bucket.inject("denied", "LIST", client=combiner.name)
            case "is cut off":
                world.bucket.inject("hang", client=combiner.name)
        told = [commit for commits in await asyncio.gather(*writing) for commit in commits]
        assert len(set(told)) == 19 * 30
        assert await total(world) == front(world).position.commit <= 20 * 30


@pytest.mark.parametrize("fault", ["lost_reply", "late_write", "resent"])
@virtual
async def test_duplicate_and_stale_posts_are_applied_once(fault):
    with s3_world(Tuning(window_rounds=12)) as world:
        world.bucket.inject(fault, "PUT", names.INBOX, probability=0.4, seconds=0.7)
        _, writing = await start_writers(world, 12, 20)
        told = [commit for commits in await asyncio.gather(*writing) for commit in commits]
        await asyncio.sleep(5)
        assert sorted(told) == list(range(1, 241))
        assert await total(world) == 240


@virtual
async def test_damaged_and_foreign_posts_stall_nobody():
    with s3_world() as world:
        for shard in range(names.INBOX_SHARDS):
            for round in range(30):
                world.bucket.write(f"{names.inbox_round(shard, round)}-{'ab' * 16}-00000000", b"damaged")
            world.bucket.write(f"{names.inbox_shard(shard)}notes.txt", b"someone's file")
        saved_objects = dict(world.bucket.objects)
        world.bucket.objects.clear()
        nodes, writing = await start_writers(world, 10, 10)
        world.bucket.objects.update(saved_objects)
        await the_combiner(nodes)
        await asyncio.gather(*writing)
        assert await total(world) == 100


@virtual
async def test_an_abandoned_post_does_not_surface_later_in_a_quiet_log():
    with s3_world() as world:
        gone = await world.start("gone", timeout=2, follow=False)
        nodes, writing = await start_writers(world, 4, 8)
        await the_combiner(nodes)
        held = world.bucket.inject("hold", "PUT", client="gone")
        with pytest.raises(OutcomeUnknown) as unknown:
            await gone.db.put("abandoned", 1)
        await asyncio.gather(*writing)
        await asyncio.sleep(Tuning().proposal_lifetime_s + 2)
        held.release()
        await asyncio.sleep(1)
        await asyncio.gather(*(node.db.commit(add={"n": 1}) for node in nodes))
        assert any(key.startswith(names.INBOX) and unknown.value.id in key for key in world.bucket.keys(""))
        assert not (await nodes[0].db.get("abandoned")).exists
        assert not (await nodes[0].db.outcome(unknown.value.id)).saved


@virtual
async def test_contended_transactions_take_turns():
    with s3_world() as world:
        nodes = [await world.start(f"m{n}") for n in range(12)]

        def sign(name):
            return lambda tx: tx.put("order", [*(tx.get("order").value or []), name])

        async def write(node):
            for _ in range(6):
                await node.db.transact(sign(node.name))

        await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
        await nodes[0].db.sync()
        order = (await nodes[0].db.get("order")).value
        assert len(order) == 72
        assert len(set(order[:36])) == 12


@virtual
async def test_one_process_s_transactions_on_one_key_wait_in_line_past_their_timeout():
    with s3_world() as world:
        a = await world.start("a", timeout=5)
        await asyncio.gather(*(a.spawn(a.db.transact(lambda tx: tx.add("n", 1))) for _ in range(150)))
        assert await total(world) == 150


@virtual
async def test_a_dead_transactions_ticket_is_removed():
    with s3_world() as world:
        a, b = await world.start("a"), await world.start("b")
        await a.run(PlaceInQueue(a.db._checkout, b"n").take())
        a.crash()
        await b.db.transact(lambda tx: tx.add("n", 1))
        assert await total(world) == 1


@virtual
async def test_an_unforeseen_fault_ends_the_writes_and_the_listing(monkeypatch):
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("k", 1)
        head = HeadBytes(world.bucket.read("head")).whole()
        world.bucket.write("head", replace(head, combining=CombinerInfo(b"gone", crowd=50)).encode())
        await a.db.put("k", 2)  # which takes the role over
        await asyncio.sleep(0.05)
        assert a.db.is_combining
        monkeypatch.setattr(RoundBuilder, "build", lambda *_: 1 / 0)
        with pytest.raises(Error, match="ZeroDivisionError"):
            await a.db.put("k", 3)
        await asyncio.sleep(1)
        listings = world.bucket.count("LIST")
        await asyncio.sleep(10)
        assert world.bucket.count("LIST") == listings
        await a.db.close()


@virtual
async def test_a_writer_that_was_kept_waiting_gives_each_new_combiner_a_full_term():
    """Or after a stall, a crowd would depose every successor before it had read the inbox."""
    with World() as world:
        a = await world.start("a", timeout=600, follow=False)
        world.bucket.inject("hang", "PUT", "head", client="a")
        puts_of_head = partial(world.bucket.count, "PUT", "head", "a")

        async def combine_without_listing(name, seconds):
            for _ in range(seconds * 10):
                head = HeadBytes(world.bucket.read("head")).whole()
                at = head.position
                frame = Draft(at.lineage, at.commit, at.digest).frame(at, checkout_of(a.db).clock.time())
                world.bucket.write("head", head.then(frame, head.index, CombinerInfo(name, crowd=1), Tuning()).encode())
                await asyncio.sleep(0.1)

        await combine_without_listing(b"first", 1)
        before = puts_of_head()
        a.spawn(a.db.put("k", 1))
        for number in range(10):
            await combine_without_listing(b"successor %d" % number, 2)
        assert puts_of_head() == before
        await combine_without_listing(b"deaf", 12)
        assert puts_of_head() > before


@pytest.mark.parametrize("latency_s", [1.5, 3])
@virtual
async def test_writers_still_share_rounds_when_every_request_is_slow(latency_s):
    with s3_world() as world:
        nodes = [await world.start(f"m{n}", timeout=120) for n in range(40)]
        world.bucket.inject("latency", seconds=latency_s)
        rounds = front(world).position.round

        async def write(node):
            for _ in range(4):
                await node.db.commit(add={"n": 1})

        await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
        assert front(world).position.round - rounds < 80
        world.bucket.heal()
        assert await total(world) == 160


@virtual
async def test_a_writer_that_never_pauses_starves_nobody_on_a_link_with_steady_latency():
    with s3_world() as world:
        busy, other = await world.start("busy"), await world.start("other", timeout=60)
        world.bucket.inject("latency", seconds=0.3)

        async def write_for_ever():
            while True:
                await busy.db.put("k", 1)

        busy.spawn(write_for_ever())
        for _ in range(5):
            await asyncio.sleep(10)
            before = front(world).position.commit
            assert (await other.db.put("j", 1)).commit - before < 60


@virtual
async def test_the_combiner_steps_down_when_only_one_writer_is_left():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 6, 200)
        combiner = await the_combiner(nodes)
        last = next(task for node, task in zip(nodes, writing, strict=True) if node is not combiner)
        for task in writing:
            if task is not last:
                task.cancel()
        await asyncio.sleep(4)
        posts, commit = world.bucket.count("PUT", names.INBOX), front(world).position.commit
        await asyncio.sleep(1)
        assert not checkout_of(combiner.db).health.has_role and world.bucket.count("PUT", names.INBOX) == posts
        assert front(world).position.commit - commit > 5 and not last.done()


@virtual
async def test_races_that_nobody_wins_are_retried_ever_more_slowly():
    with s3_world() as world:
        a = await world.start("a")
        conflicts = world.bucket.inject("conflict", "PUT", "head")
        with pytest.raises(OutcomeUnknown):
            await a.db.put("k", 1)
        assert conflicts.fired < 50


@virtual
async def test_a_combiner_whose_every_swap_conflicts_gives_up_the_role():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 6, 200)
        combiner = await the_combiner(nodes)
        world.bucket.inject("conflict", "PUT", "head")
        await asyncio.gather(*writing, return_exceptions=True)
        await asyncio.sleep(10)
        requests = world.bucket.count("PUT", "head"), world.bucket.count("LIST", "inbox/")
        await asyncio.sleep(10)
        assert not combiner.db.is_combining
        assert (world.bucket.count("PUT", "head"), world.bucket.count("LIST", "inbox/")) == requests
