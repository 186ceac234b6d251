"""The rounds that were only in `head` at a move outlive it at the new place."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import NEW, recover_to, start_at
from support.upkeep import fill, records

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("is_like_minio", [False, True])
@pytest.mark.parametrize("then", ["nothing", "a write", "a collection"])
@virtual
async def test_saved_writes_outlive_the_new_head_and_the_old_place(is_like_minio, then):
    with World() as world:
        place = world.bucket.place(NEW)
        world.bucket.is_like_minio = place.is_like_minio = is_like_minio
        a, behind = await idle(world, "a", "behind")
        await a.run(fill(a.db, 5))
        await a.run(a.db.move(NEW))
        if then != "nothing":
            await a.run(a.db.gc() if then == "a collection" else a.db.put("later", 1))
        expected, commit = await records(a.db), a.db.position.commit
        await asyncio.sleep(1)
        for key in world.bucket.keys("lineages/"):
            world.bucket.delete(key)
        place.delete("head")
        assert (await recover_to(behind, NEW)).from_commit == commit
        assert await records((await start_at(world, "c", NEW)).db) == expected
