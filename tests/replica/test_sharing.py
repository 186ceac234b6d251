"""A machine follows the log once, through a cache that can change only its speed. Time here is virtual."""

import asyncio
import os
import shutil
from collections import Counter
from unittest import mock

import pytest
from replica.neighbours import neighbours

from bucketlog import Diverged, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.local import compaction
from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

PACE_S = Tuning().quickest_poll_s


def polls_since(world, moment):
    requests = world.bucket.requests
    return Counter(r.client for r in requests if r.time > moment and r.key == "head" and r.client != "writer")


async def lag_s(writer, nodes):
    commit, began = (await writer.db.put("k", 1)).commit, true_time()
    while any(node.db.position.commit < commit for node in nodes):
        await asyncio.sleep(0.005)
    return true_time() - began


async def poller_of(world, nodes):
    began = true_time()
    await asyncio.sleep(2)
    [(name, _)] = polls_since(world, began).most_common(1)
    return next(node for node in nodes if node.name == name)


@virtual
async def test_twenty_checkouts_poll_as_one_and_all_show_a_commit_within_a_poll():
    with World() as world:
        writer, nodes = await neighbours(world, 20)
        began = true_time()
        for number in range(50):
            await asyncio.sleep(number % 7 / 5)
            assert await lag_s(writer, nodes) < PACE_S + 0.05
            await nodes[number % 20].db.get("k")
        assert polls_since(world, began).total() < 1.1 * (true_time() - began) / PACE_S


@virtual
async def test_a_neighbours_commit_shows_at_once():
    with World() as world:
        _, nodes = await neighbours(world, 3, poll_interval=10)
        assert await lag_s(nodes[0], nodes) < 0.01


@pytest.mark.parametrize("fate", ["pause", "crash", "close", "deny", "hang"])
@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_the_rest_lose_at_most_a_poll_to_the_one_that_was_polling(fate, seed):
    with World(seed) as world:
        writer, nodes = await neighbours(world, 6)
        for _ in range(3):
            nodes.remove(poller := await poller_of(world, nodes))
            await asyncio.sleep(world.bucket.random.uniform(0, PACE_S))
            if fate == "close":
                poller.watching.cancel()
                await poller.run(poller.db.close())
            elif fate in ("deny", "hang"):
                world.bucket.inject("denied" if fate == "deny" else "hang", client=poller.name)
            else:
                getattr(poller, fate)()
            for _ in range(5):
                assert await lag_s(writer, nodes) < 2 * PACE_S + 0.15


@virtual
async def test_the_machine_as_a_whole_gives_way_under_throttling_and_comes_back():
    with World() as world:
        writer, nodes = await neighbours(world, 20)
        throttle = world.bucket.inject("slow_down")
        await asyncio.sleep(30)
        began = true_time()
        await asyncio.sleep(60)
        assert polls_since(world, began).total() < 60 * 1.2
        world.bucket.heal(throttle)
        await asyncio.sleep(45)
        assert await lag_s(writer, nodes) < PACE_S + 0.05
        assert {checkout_of(node.db).health.slowdown for node in nodes} == {1}


@virtual
async def test_a_checkout_with_a_shorter_interval_gets_it():
    with World() as world:
        writer, nodes = await neighbours(world, 3)
        nodes.append(eager := await world.start("m1", poll_interval=0.05))
        await asyncio.sleep(2)
        assert await poller_of(world, nodes) is eager
        assert max([await lag_s(writer, nodes) for _ in range(10)]) < 0.1


@virtual
async def test_news_is_only_as_fresh_as_the_request_behind_it():
    with World() as world:
        writer, (_, b) = await neighbours(world, 2, max_staleness=2, timeout=3)
        current = await world.start("m1", max_staleness=0, follow=False)
        for number in range(20):
            await writer.db.put("k", number)
            assert (await current.db.get("k")).value == number
        for client in "m0", "m1":
            world.bucket.inject("outage", client=client)
        await asyncio.sleep(2)
        with pytest.raises(Unavailable):
            await b.db.get("k")


@virtual
async def test_a_stale_read_takes_the_news_in_place_of_a_request():
    with World() as world:
        writer, _ = await neighbours(world, 1)
        world.machine("closed").beside(world.machine("m0"))
        closed = await world.start("closed", follow=False)
        await closed.db.sync()
        await writer.db.put("k", 7)
        await asyncio.sleep(6)
        began = true_time()
        assert (await closed.db.get("k")).value == 7
        assert "closed" not in polls_since(world, began)


@virtual
async def test_a_poll_may_be_satisfied_by_a_neighbours():
    with World() as world:
        writer, nodes = await neighbours(world, 10, poll_interval=60)
        await asyncio.sleep(65)
        saved, began = await writer.db.put("k", 1), true_time()
        await asyncio.sleep(0.1)

        async def look(node):
            checkout_of(node.db).poller.want_fresh(max_age_s=0.05)
            await asyncio.sleep(0.05)

        await asyncio.gather(*(node.spawn(look(node)) for node in nodes))
        assert polls_since(world, began).total() == 1
        for node in nodes:
            health = checkout_of(node.db).health
            assert health.header.position.commit == saved.commit and health.confirmed_at > node.env.now() - 0.2


@pytest.mark.parametrize("differs", ["endpoint", "url", "boot", "user", "nothing"])
@virtual
async def test_news_does_not_cross(differs):
    with World() as world:
        writer, _ = await neighbours(world, 1)
        world.machine("other").beside(world.machine("m0"))
        await (first := await world.start("other")).run(first.db.close())
        copy = VirtualBucket(1)
        copy.objects = dict(world.bucket.objects)
        other = world.machine("other").new_node()
        if differs == "boot":
            other.env.boot_id = lambda: "another boot, whose clock happens to agree"
        elif differs in ("endpoint", "url"):
            setattr(copy, differs, "s3://another/one")
        other.bucket = copy.client("other")
        await (await other.open(follow=False)).sync()
        await writer.db.put("k", 1)
        await asyncio.sleep(6)
        with mock.patch.object(os, "getuid", return_value=os.getuid() + (differs == "user")):
            assert (await other.db.get("k")).exists == (differs == "nothing")


@virtual
async def test_a_neighbours_news_does_not_hide_that_a_copy_has_diverged():
    with World() as world:
        writer, (a,) = await neighbours(world, 1)
        before = dict(world.bucket.objects)
        await lag_s(writer, [a])
        a.pause()
        world.bucket.objects = before
        world.machine("fresh").beside(a.machine)
        fresh = await world.start("fresh")
        for number in range(3):
            await fresh.db.put("other", number)
        await asyncio.sleep(6)
        a.resume()
        await asyncio.sleep(1)
        with pytest.raises(Diverged):
            await a.db.get("k")
        assert (await fresh.db.get("other")).value == 2


@pytest.mark.parametrize("harm", ["deleted", "flipped", "swapped", "unwritable"])
@virtual
async def test_harm_to_the_cache_changes_only_speed(harm):
    with World(tuning=Tuning(attachment_bytes=100, tail_changes=10)) as world:
        writer, nodes = await neighbours(world, 4, max_staleness=None)
        for number in range(20):
            await writer.db.commit(put={f"k{n}": f"{number:100}" for n in range(3)})
            await asyncio.sleep(number % 4 / 10)
            files = sorted(filter(os.path.isfile, nodes[0].machine.cache.glob("bucketlog-log/*")))
            contents = [path.read_bytes() for path in files]
            for path, data, other in zip(files, contents, reversed(contents), strict=True):
                path.write_bytes(other if harm == "swapped" else data[:-20] + b"?" + data[-19:])
                if harm == "unwritable":
                    path.unlink()
                    path.mkdir()
            if harm == "deleted":
                shutil.rmtree(nodes[0].machine.cache, ignore_errors=True)
            await asyncio.sleep(4)
            for node in nodes:
                assert (await node.db.get("k1")).value == f"{number:100}"
        assert not any([(await node.db.verify()).repaired for node in nodes])


@virtual
async def test_attachments_and_segments_are_downloaded_once():
    tuning = Tuning(attachment_bytes=100, seal_bytes=1000, inline_min_bytes=0, inline_recent_s=0, upkeep_check_s=1e6)
    with World(tuning=tuning) as world:
        writer, nodes = await neighbours(world, 5)
        for node in nodes:
            node.pause()
        for number in range(20):
            await writer.db.put("k", f"{number:200}")
        began = true_time()
        for node in nodes:
            node.resume()
        await lag_s(writer, nodes)
        reads = Counter(r.key for r in world.bucket.requests if r.time >= began and r.method == "GET" and "/" in r.key)
        assert any("/segments/" in key for key in reads) and sum("/attachments/" in key for key in reads) == 20
        assert [key for key, count in reads.items() if count > 1 and key.startswith("lineages/")] == []


@virtual
async def test_the_log_is_sorted_once_even_by_checkouts_that_began_apart():
    with World(tuning=Tuning(tail_changes=50, fold_min_tails=1000)) as world:
        writer, nodes = await neighbours(world, 1)
        for number in range(1, 8):
            await writer.db.commit(put={f"early{n}": number for n in range(7)})
            world.machine(f"m{number}").beside(nodes[0].machine)
            nodes.append(node := await world.start(f"m{number}"))
            node.spawn(anext(node.db.watch("never")))
        with mock.patch.object(compaction, "run_of", wraps=compaction.run_of) as sorts:
            for number in range(200):
                await writer.db.commit(put={f"k{number % 70}/{n}": number for n in range(5)})
                await asyncio.sleep(1)
        assert 20 <= sorts.call_count < 50  # apart, each would sort 25 times
        assert not any([(await node.db.verify()).repaired for node in nodes])


@virtual
async def test_a_checkout_that_turns_to_another_bucket_takes_no_more_news_of_the_first():
    with World() as world:
        writer, (_, moved) = await neighbours(world, 2)
        copy = VirtualBucket(1, url="s3://another/one")
        copy.objects = dict(world.bucket.objects)
        checkout_of(moved.db).client.bucket = copy.client("m1")
        for number in range(5):
            await writer.db.put("k", number)
            await asyncio.sleep(1)
        assert moved.db.position.commit == 0 and copy.count("GET", "head") > 10


@pytest.mark.parametrize(("own_s", "most_downloads"), [(0, 2), (3, 3)])
@virtual
async def test_a_slow_neighbour_is_overtaken_but_not_by_all_who_are_as_slow(own_s, most_downloads):
    with World(tuning=Tuning(attachment_bytes=100, upkeep_check_s=1e6)) as world:
        writer, nodes = await neighbours(world, 8)
        world.bucket.inject("slow_reply", "GET", "lineages/", when=lambda key: key != names.ANCHOR, seconds=4, count=1)
        world.bucket.inject("slow_reply", "GET", "lineages/", when=lambda key: key != names.ANCHOR, seconds=own_s)
        before, commit = world.bucket.count("GET", "lineages/"), (await writer.db.put("k", "x" * 200)).commit
        await asyncio.sleep(2 if own_s == 0 else 6)
        assert sum(node.db.position.commit == commit for node in nodes) >= 7
        anchors = 1  # the writer reads it with its spare
        assert world.bucket.count("GET", "lineages/") - before - anchors <= most_downloads


@virtual
async def test_a_checkout_that_nobody_watches_leaves_the_news_until_it_is_read():
    with World() as world:
        writer, nodes = await neighbours(world, 3)
        world.machine("unwatched").beside(world.machine("m0"))
        unwatched = await world.start("unwatched")
        was_behind = 0
        for number in range(10):
            await asyncio.sleep(6)
            began = true_time()
            await writer.db.put("number", number)
            await lag_s(writer, nodes)
            was_behind += unwatched.db.position.commit < nodes[0].db.position.commit
            assert (await unwatched.run(unwatched.db.get("number"))).value == number
            assert "unwatched" not in polls_since(world, began)
            assert await lag_s(writer, [unwatched]) < PACE_S + 0.05  # it is being read again
        assert was_behind >= 8


@virtual
async def test_a_lone_follower_shares_its_next_news_with_one_that_has_just_come():
    with World() as world:
        writer, _ = await neighbours(world, 1)
        world.machine("new").beside(world.machine("m0"))
        new = await world.start("new", poll_interval=3600)
        await new.run(new.db.sync())
        new.spawn(anext(new.db.watch("never")))
        for _ in range(10):
            assert await lag_s(writer, [new]) < PACE_S + 0.05


@virtual
async def test_a_lone_followers_reads_count_from_its_last_poll_though_it_seldom_stores_that():
    with World() as world:
        _, [lone] = await neighbours(world, 1, max_staleness=1.5 * PACE_S, timeout=1)
        began = true_time()
        for _ in range(100):
            await asyncio.sleep(0.1)
            await lone.db.get("k")
        assert polls_since(world, began).total() < 1.05 * 10 / PACE_S
        world.bucket.inject("outage")
        await asyncio.sleep(1.5 * PACE_S)
        with pytest.raises(Unavailable):
            await lone.db.get("k")
