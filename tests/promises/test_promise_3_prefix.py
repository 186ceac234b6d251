"""Every checkout shows a prefix of the one commit order, and says which."""

import asyncio

import pytest
from support.upkeep import kept_records

from bucketlog import Diverged, JoinRefused
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SEALING_OFTEN = Tuning(seal_bytes=600, inline_min_bytes=300, inline_recent_s=0, tail_changes=10)


@virtual
async def test_a_follower_shows_whole_commits_in_order_through_faults():
    with World(tuning=SEALING_OFTEN) as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=None)
        for fault in "internal", "missing", "cut_body", "corrupt_body", "html_200":
            world.bucket.inject(fault, "GET", client="b", probability=0.05)
        shown = []

        async def write():
            for n in range(1, 101):
                await a.db.commit(put={"x": n, "y": n})
                await asyncio.sleep(0.2)

        writing = asyncio.create_task(write())
        while shown[-1:] != [100]:
            async with b.db.view() as view:
                assert (view.get("x").value or 0) == (view.get("y").value or 0) == view.commit
                shown.append(view.commit)
            await asyncio.sleep(0.1)
        await writing
        assert shown == sorted(shown)
        assert len(set(shown)) > 5


@virtual
async def test_a_view_stays_at_its_commit():
    with World(tuning=SEALING_OFTEN) as world:
        a = await world.start("a")
        await a.db.put("k", 0)
        async with a.db.view() as view:
            for n in range(1, 200):
                await a.db.commit(put={"k": n, f"other{n}": n})
            assert [(record.key, record.value) for record in view.scan()] == [("k", 0)]


@pytest.mark.parametrize("bucket_reaches", [45, 50, 55])
@pytest.mark.parametrize("tuning", [Tuning(), SEALING_OFTEN])
@virtual
async def test_litefs_the_same_number_with_a_different_history_is_divergence(bucket_reaches, tuning):
    with World(tuning=tuning) as world:
        a = await world.start("a", follow=False)
        for n in range(1, 51):
            await a.db.put("k", f"a{n}")
            if n == 40:
                backup = dict(world.bucket.objects)
        await a.db.close()
        world.bucket.objects.clear()
        world.bucket.objects.update(backup)
        b = await world.start("b", follow=False)
        for n in range(41, bucket_reaches + 1):
            await b.db.put("k", f"b{n}")
        head = world.bucket.read("head")

        a = await world.start("a", max_staleness=0)
        for attempt in a.db.get("k"), a.db.put("k", "spliced"), a.db.sync():
            with pytest.raises(Diverged):
                await attempt
        with pytest.raises(JoinRefused):
            await a.join()
        assert world.bucket.read("head") == head
        with pytest.raises(Diverged):
            await (await world.start("a", max_staleness=None, follow=False)).db.get("k")
        assert (await kept_records(a))["k"][0] == "a50"


@virtual
async def test_processes_that_share_a_checkout_read_each_others_saved_writes():
    with World() as world:
        first, second = await world.start("a"), await world.start("a")
        for n in range(20):
            writer, reader = (first, second) if n % 2 else (second, first)
            await writer.db.put("k", n)
            assert (await reader.db.get("k")).value == n
