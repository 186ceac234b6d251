"""Whatever runs beside a collection, the trail has no hole and a backup is whole."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from support.job_outputs import outputs, run_job
from support.lost_heads import idle
from support.places import BACKUP, HOME, NEW, start_at
from support.upkeep import ON_REQUEST, fill, head_of, until

from bucketlog import Unavailable, Unfinished
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@virtual
async def test_a_collector_that_is_killed_after_following_a_move_leaves_no_hole(world):
    a, mover = await idle(world, "a", "mover")
    await a.db.put("first", 1)
    await a.db.backup(BACKUP)
    await fill(a.db, 30)
    await a.db.snapshot()
    noting = world.bucket.inject("hold", "PUT", names.TRAIL, client="a", count=1)
    a.spawn(a.db.gc(keep_history=0))
    await noting.reached()
    await mover.db.move(NEW)
    new = world.bucket.place(NEW)
    new.on_write = lambda *_: HeadBytes(new.read("head")).header.history_round and a.crash()
    noting.release()
    await until(lambda: a.crashed)
    new.on_write = None
    await (await start_at(world, "heir", NEW)).db.backup(BACKUP, follow_erasures=True)


@virtual
async def test_a_collector_whose_segments_other_upkeep_replaces_leaves_no_hole(world):
    [b] = await idle(world, "b")
    await b.db.put("first", 1)
    await b.db.backup(BACKUP)
    for number in range(150):  # with no attachment, for which a collector would read the segment sooner
        await b.db.put("k", number)
    await b.db.snapshot()
    [a], oldest = await idle(world, "a"), head_of(world).index.segments[0].key
    reading = world.bucket.inject("hold", "GET", oldest, client="a")
    collecting = a.spawn(a.db.gc(keep_history=0))
    await asyncio.wait_for(reading.reached(), 60)
    a.machine.freeze()
    assert "merge" in await b.db.keep_up()
    assert oldest not in [segment.key for segment in head_of(world).index.segments]
    world.bucket.delete(oldest)  # as the next collection does
    world.bucket.heal()
    a.machine.thaw()
    await collecting
    await b.db.backup(BACKUP, follow_erasures=True)


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_backup_beside_collections_has_every_attachment(seed):
    async def churn():
        while True:
            for _ in range(chance.randint(1, 6)):
                await a.db.commit(put={f"k{n}": chance.randbytes(40).hex() for n in range(chance.choice([1, 60]))})
            if chance.random() < 0.5:
                await a.db.snapshot()
            else:
                with suppress(Unfinished):
                    await a.db.gc(keep_history=chance.choice([0, 3]))

    with World(seed, tuning=ON_REQUEST) as world:
        (a, b), chance = await idle(world, "a", "b"), Random(seed)
        churning = a.spawn(churn())
        for number in range(6):
            pause = world.bucket.inject("hold", "GET", "lineages/", client="b", count=1, skip=chance.randrange(8))
            backup = b.spawn(b.db.backup(BACKUP, follow_erasures=True))
            await asyncio.sleep(chance.uniform(1, 8))
            world.bucket.heal(pause)
            await backup
            await (await start_at(world, f"c{number}", BACKUP, follow=False)).db.verify(bucket=True)
        assert not churning.done()
        churning.cancel()


@pytest.mark.parametrize(("errand", "rotted"), [("gc", "trail"), ("move", "trail"), ("move", "output")])
@virtual
async def test_whatever_a_rotted_object_stops_says_how_to_go_on(world, errand, rotted):
    async def collect():
        await fill(a.db, 3)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)

    [a] = await idle(world, "a")
    await run_job(world, "one")
    await collect()
    key = names.TRAIL if rotted == "trail" else min(outputs(world.bucket))
    rot = world.bucket.inject("slow_down", "GET", key)
    with pytest.raises(Unavailable, match=f"lost {HOME}/{key} for good, delete"):
        await (collect() if errand == "gc" else a.db.move(NEW))
    world.bucket.delete(key)
    world.bucket.heal(rot)
    await (collect() if errand == "gc" else a.db.move(NEW))
