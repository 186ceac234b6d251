"""What an earlier process left undone, on the machine or in the bucket, does not keep a checkout from working."""

import pytest
from support.upkeep import ON_REQUEST, bulk_import, cut_off_after_a_swap, head_of, records, recover

from bucketlog import Corrupt, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_damage_that_a_dead_process_met_is_repaired_by_the_next_that_may_ask_the_bucket():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await bulk_import(a.db, {f"k/{n:04}": a.env.random.randbytes(20).hex() for n in range(3000)})
        b = await world.start("b", follow=False)
        path = max(sorted(b.machine.path.glob(".bucketlog/shelves/*/" + "?" * 32)), key=lambda it: it.stat().st_size)
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"rot!")
        with pytest.raises(Corrupt):
            list((await b.db.view()).scan())
        b.crash()
        offline = await b.machine.new_node().open(max_staleness=None, follow=False)
        sent = len(world.bucket.requests)
        assert (await offline.get("k/0000")).exists and len(world.bucket.requests) == sent
        online = await b.machine.new_node().open(follow=False)
        assert len(list((await online.view()).scan())) == 3000


@virtual
async def test_a_rehearsed_recovery_does_not_stop_a_join_on_its_machine():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await bulk_import(a.db, {f"k/{n}": n for n in range(100)})
        await a.db.close()
        machine, live = world.machine("laptop"), dict(world.bucket.objects)
        machine.with_cache()
        await (rehearsal := await world.start("laptop", follow=False)).db.close()
        world.bucket.delete("head")
        await recover(rehearsal)
        (machine.path / ".bucketlog").rename(machine.path / "rehearsed")
        world.bucket.objects = live
        for on_demand in True, False:
            await (node := machine.new_node()).run(node.join(on_demand=on_demand))
        assert len(await records(await node.open(follow=False))) == 100


@virtual
async def test_a_catch_up_replays_no_round_from_before_the_history():
    with World(tuning=ON_REQUEST) as world:
        a, behind = await world.start("a", timeout=5), await world.start("behind", follow=False)
        await a.db.put("large", a.env.random.randbytes(20_000).hex())
        attachments = [key for key in world.bucket.keys("lineages/") if "/attachments/" in key]
        await a.db.snapshot()
        for n in range(60):
            await a.db.put(f"later/{n}", a.env.random.randbytes(100).hex())
        with pytest.raises(Unfinished), cut_off_after_a_swap(world, skip=1):
            await a.db.gc(keep_history=0)
        index = head_of(world).index
        assert attachments and index.first_round <= index.history_round
        await a.db.move("s3://virtual/elsewhere")
        assert await records(behind.db) == await records(a.db)
