"""What upkeep must leave alone, wait for, or not wait for."""

import asyncio
import json

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, UNASKED, fill, head_of, recover

from bucketlog import Unavailable
from bucketlog.leases.fencing.parents import FENCES_VARIABLE
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


@virtual
async def test_collection_spares_other_peoples_objects_under_its_folders():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        theirs = ["census/2020-01-01.csv", "probe/head", "probe/readings/1"]
        for key in theirs:
            world.bucket.write(key, b"theirs")
        await asyncio.sleep(1000)
        await a.db.gc(keep_history=0)
        assert [key for key in theirs if key in world.bucket.objects] == theirs


@virtual
async def test_a_rewind_runs_under_another_stores_lease(monkeypatch, tmp_path):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 2)
        stamp = {"boot_id": a.env.boot_id(), "generation": 7, "warn_at": 1e9, "deadline": 1e9}
        (tmp_path / "deadline").write_text(json.dumps(stamp))
        parent = {"store_id": "00", "name": "lock/x", "generation": 7, "deadline_file": str(tmp_path / "deadline")}
        monkeypatch.setenv(FENCES_VARIABLE, json.dumps([parent]))
        assert (await a.db.rewind(1)).commit == 3


@pytest.mark.parametrize("fault", ["missing", "denied", "html_200"])
@virtual
async def test_recover_does_not_give_up_commits_that_it_merely_failed_to_read(fault):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await fill(a.db, 60)
        sealed = head_of(world).index.segments[-1].last_commit
        world.bucket.delete("head")
        failing = world.bucket.inject(fault, "GET", head := sorted(world.bucket.keys("lineages/"))[2])
        with pytest.raises(Unavailable, match=head):
            await recover(b)
        world.bucket.heal(failing)
        assert (await recover(b)).from_commit >= sealed


@virtual
async def test_closing_gives_overdue_upkeep_only_a_few_seconds_and_not_every_time(caplog):
    with World(tuning=replace(UNASKED, upkeep_check_s=1e6)) as world:
        await fill((await world.start("a", follow=False)).db, 400)
        await asyncio.sleep(10)
        slow = world.bucket.inject("drip_body", "PUT", when=lambda key: "/parts/" in key, seconds=100)

        async def close_s():
            db = (await world.start("a")).db
            await db.put("k", 1)
            began_at = true_time()
            await db.close()
            return true_time() - began_at

        assert await close_s() < 6 and slow.fired and "bucketlog snapshot" in caplog.text
        assert await close_s() < 1
        world.bucket.heal(slow)
        await asyncio.sleep(3600)
        await close_s()
        assert len(head_of(world).index.snapshots) > 1
