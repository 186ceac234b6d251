"""A rewind or a revert that is under way brings back nothing that has been erased since it read the history."""

import asyncio

import pytest
from support.upkeep import ON_REQUEST

from bucketlog import HistoryGone
from bucketlog.maintenance.collection import _Collector
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize("call", ["rewind", "revert"])
@virtual
async def test_an_erasure_stops_an_undoing_that_is_under_way(call, is_announced, monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        leaked, replaced = await a.db.put("token", "secret"), await a.db.put("token", "replaced")
        await a.db.snapshot()
        undoing, commit = [], _Collector._commit

        async def begin():
            world.bucket.inject("unsent", "PUT", client="b")
            undoing.append(b.spawn(b.db.rewind(leaked.commit) if call == "rewind" else b.db.revert(replaced.commit)))
            await asyncio.sleep(2)

        async def commit_and_begin(self, request):
            await commit(self, request)
            if not undoing:
                await begin()

        monkeypatch.setattr(_Collector, "_commit", commit_and_begin)
        if not is_announced:
            await begin()
        await a.db.gc(keep_history=0)
        parts = [key for key in world.bucket.keys("lineages/") if "/parts/" in key]
        world.bucket.heal()
        with pytest.raises(HistoryGone):
            await undoing[0]
        await a.db.sync()
        assert (await a.db.get("token")).value == "replaced"
        assert [key for key in world.bucket.keys("lineages/") if "/parts/" in key] == parts


@virtual
async def test_what_follows_an_erasure_can_be_undone():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a", follow=False)).db
        await db.put("k", 1)
        await db.snapshot()
        oldest = (await db.gc(keep_history=0)).oldest_commit
        assert (await db.revert((await db.put("k", 2)).commit)).restored == 1
        await db.put("k", 3)
        await db.rewind(oldest)
        assert (await db.get("k")).value == 1
