"""Writers post to the mirror while they and the combiner can reach it, and to the store otherwise."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest
from support.mirror_world import (
    combiner_and_writers,
    founder,
    longest_wait_s,
    polls_per_s,
    small_crowds,
    world_of_s3,
)

from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.replica import schedule
from bucketlog.replica.mirror.mirror import Mirror
from bucketlog.writer import driver
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS
from bucketlog_lab.simulation.world import World


async def inboxes_used(world, writers):
    """For each write's first post. One that is sent again after a slow round goes to the store."""
    keys = []
    for _ in range(5):
        first = len(world.bucket.requests)
        await longest_wait_s(writers, 1)
        posts = [sent for sent in world.bucket.requests[first:] if sent.method == "PUT" and names.INBOX in sent.key]
        keys += {sent.client: sent.key for sent in reversed(posts)}.values()
    return {"mirror" if key.startswith(EXPRESS) else "store" for key in keys}


@pytest.mark.parametrize("size", [6, 120])
@virtual
async def test_posts_go_to_the_mirror_and_are_deleted_once_decided(size):
    with world_of_s3() as world:
        owner, mirror = await founder(world, follow=False)
        _, writers = await combiner_and_writers(world, size)
        assert await inboxes_used(world, writers) == {"mirror"}
        posts = set(mirror.keys(names.INBOX))  # the census may add one at any moment
        await asyncio.sleep(1)
        assert posts & set(mirror.keys(names.INBOX)) <= {names.BELL}
        await owner.run(owner.db.sync())
        assert (await owner.run(owner.db.get("count"))).value == 5 * (2 * size - 1)


@pytest.mark.parametrize("fault", ["outage", "hang", "denied"])
@pytest.mark.parametrize("victim", ["everyone", "the combiner", "a writer"])
@virtual
async def test_writes_go_on_promptly_through_the_stores_inbox(victim, fault):
    with world_of_s3() as world:
        await founder(world, follow=False)
        combiner, writers = await combiner_and_writers(world)
        client = {"everyone": None, "the combiner": combiner.name, "a writer": writers[0].name}[victim]
        lost = world.bucket.inject(fault, prefix=EXPRESS, client=client)
        assert await longest_wait_s(writers, 10) < 1.5
        assert await longest_wait_s(writers) < 1.0
        world.bucket.heal(lost)
        await longest_wait_s(writers, 80)
        assert await inboxes_used(world, writers) == {"mirror"}


@virtual
async def test_a_crowd_at_the_mirror_spares_most_listings_of_the_stores_inbox_until_someone_posts_there():
    async def stores_share_of_listings():
        before = [world.bucket.count("LIST", prefix) for prefix in (names.INBOX, EXPRESS)]
        await longest_wait_s(writers, 10)
        return (world.bucket.count("LIST", names.INBOX) - before[0]) / (world.bucket.count("LIST", EXPRESS) - before[1])

    with world_of_s3() as world, small_crowds():
        await founder(world, follow=False)
        _, writers = await combiner_and_writers(world, 10)
        assert await stores_share_of_listings() < 0.4
        world.bucket.inject("outage", "PUT", EXPRESS + names.INBOX)
        assert await stores_share_of_listings() > 0.7


@virtual
async def test_a_short_command_posts_to_the_store():
    with world_of_s3() as world:
        owner, _ = await founder(world, follow=False)
        await combiner_and_writers(world)
        assert await inboxes_used(world, [owner]) == {"store"}


@pytest.mark.parametrize(
    "clear", [lambda db: db.gc(), lambda db: db.gc(keep_history=0), lambda db: db.remove_mirror()], ids=range(3)
)
@virtual
async def test_posts_that_a_dead_combiner_left_are_deleted(clear):
    with world_of_s3() as world:
        owner, mirror = await founder(world, follow=False)
        undeleted = world.bucket.inject("outage", "DELETE", EXPRESS)
        combiner, writers = await combiner_and_writers(world)
        for node in combiner, *writers:
            node.crash()
        world.bucket.heal(undeleted)
        await asyncio.sleep(65)
        assert len(mirror.keys(names.INBOX)) > 1
        await owner.run(clear(owner.db))
        assert mirror.keys(names.INBOX) == []


@pytest.mark.parametrize("fault", ["outage", "hang", "denied"])
@virtual
async def test_a_writer_that_can_poll_the_mirror_but_not_post_there_turns_to_the_store(fault):
    with world_of_s3() as world:
        await founder(world, follow=False)
        _, writers = await combiner_and_writers(world)
        world.bucket.inject(fault, "PUT", EXPRESS, client=(victim := writers[0].name))
        before = world.bucket.count("PUT", names.INBOX, victim)
        assert await longest_wait_s(writers, 10) < 1.5
        assert world.bucket.count("PUT", names.INBOX, victim) > before


@virtual
async def test_a_post_that_hangs_at_the_mirror_is_given_up_as_soon_however_many_have_hung_before():
    with world_of_s3() as world:
        await founder(world, follow=False)
        _, (victim, *others) = await combiner_and_writers(world)
        world.bucket.inject("hang", "PUT", EXPRESS, client=victim.name)
        victims_s, _ = await asyncio.gather(longest_wait_s([victim], 6), longest_wait_s(others, 60))
        assert victims_s < 1.0


@virtual
async def test_a_post_that_fails_at_once_is_sent_to_the_mirror_again():
    with World() as world:
        await founder(world, follow=False)
        _, (writer, *_) = await combiner_and_writers(world)
        world.bucket.inject("internal", "PUT", EXPRESS + names.INBOX, client=writer.name, count=2)
        before = world.bucket.count("PUT", names.INBOX)
        await longest_wait_s([writer], 1)
        assert sum(bool(sent.fault) for sent in world.bucket.requests) == 2
        assert world.bucket.count("PUT", names.INBOX) == before


@virtual
async def test_a_new_combiner_that_polls_the_mirror_says_at_once_that_it_hears_it():
    with world_of_s3() as world:
        await founder(world, follow=False)
        terms = []
        world.bucket.on_write = lambda key, body: key == "head" and terms.append(HeadBytes(body).header.combining)
        await combiner_and_writers(world)
        assert {info.hears_mirror for info in terms if info.combiner} == {True}


@virtual
async def test_a_crowd_posts_again_as_soon_as_its_combiner_cannot_list_the_mirror():
    with world_of_s3() as world, small_crowds():
        await founder(world, follow=False)
        _, writers = await combiner_and_writers(world, 10)
        writing = asyncio.create_task(longest_wait_s(writers, 15))
        await asyncio.sleep(1)
        world.bucket.inject("outage", "LIST", EXPRESS)
        with patch.object(timing, "_RINGING_CROWD", 0):  # as if others kept the crowd up
            assert await writing < 1.5


@pytest.mark.parametrize("is_crowd", [False, True])
@virtual
async def test_a_round_that_its_combiner_did_not_live_to_copy_is_soon_found_in_head(is_crowd):
    with World() as world, small_crowds() if is_crowd else nullcontext():
        await founder(world, follow=False)
        combiner, writers = await combiner_and_writers(world, 10)
        writing = asyncio.create_task(longest_wait_s(writers, 30))
        await asyncio.sleep(1)
        swapped = asyncio.Event()
        world.bucket.on_write = lambda key, _: key == "head" and swapped.set()
        with patch.object(Mirror, "_is_turn", lambda *_: False):
            await swapped.wait()
            combiner.crash()
            last = HeadBytes(world.bucket.read("head")).header.position.commit
            await asyncio.sleep(0.25)
            assert any(writer.db.position.commit == last for writer in writers)
        await writing


@pytest.mark.parametrize("reaches_mirror", [False, True])
@virtual
async def test_only_writers_that_use_the_mirror_outrun_the_stores_pace_of_posts(reaches_mirror):
    slow = timing.STORES_PACING._replace(posts_per_s=5)
    with world_of_s3() as world, small_crowds(), patch.object(driver, "STORES_PACING", slow):
        await founder(world, follow=False)
        _, (writer, *others) = await combiner_and_writers(world, 10)
        if not reaches_mirror:
            world.bucket.inject("outage", prefix=EXPRESS, client=writer.name)
        longest_s, _ = await asyncio.gather(longest_wait_s([writer], 10), longest_wait_s(others, 40))
        assert (longest_s < 1) == reaches_mirror


@virtual
async def test_a_crowd_does_not_slow_the_polls_of_a_mirror():
    with world_of_s3() as world, small_crowds(), patch.object(schedule, "_STRETCH_S_A_WRITER", 0.03):
        await founder(world, follow=False)
        _, (reader, *writers) = await combiner_and_writers(world, 10)
        (_, of_mirror), _ = await asyncio.gather(polls_per_s(world, 3, reader.name), longest_wait_s(writers, 20))
        assert of_mirror > 7


@virtual
async def test_a_writer_whose_neighbour_polls_for_it_posts_to_the_mirror_after_a_quiet_spell():
    with World() as world:
        await founder(world, follow=False)
        for number in range(1, 10):
            world.machine(f"m{number}").beside(world.machine("m0"))
        _, writers = await combiner_and_writers(world, 10)
        before = world.bucket.count("PUT", names.INBOX)
        for writer in writers:
            await asyncio.sleep(1.8)
            await longest_wait_s([writer], 1)
        assert world.bucket.count("PUT", names.INBOX) == before


@virtual
async def test_a_post_that_arrives_after_its_delete_is_deleted_again():
    with World() as world:
        _, mirror = await founder(world, follow=False)
        _, writers = await combiner_and_writers(world)
        posts = {}
        mirror.on_write = posts.__setitem__
        await longest_wait_s(writers)
        mirror.on_write = None
        await asyncio.sleep(0.5)
        late = {key for key in posts if key.startswith(names.inbox_shard(0))}
        for key in sorted(late):
            mirror.write(key, posts[key])
        await longest_wait_s(writers, 60)
        assert late and late.isdisjoint(mirror.keys(names.INBOX))
