"""Leaving a place loses no write, and the store itself remembers it."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import BACKUP, FAR, HOME, NEW, THIRD, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, records, standing_still

from bucketlog import JoinRefused, LeaseLost, NotLive, Unfinished
from bucketlog.api.database import checkout_of
from bucketlog.copies.move import move
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


async def leave(world, node, way, old, new):
    if way == "move":
        return await node.run(node.db.move(new))
    world.bucket.place(old).delete("head")
    return await recover_to(node, new)


@pytest.mark.parametrize("is_collected", [False, True])
@virtual
async def test_a_move_stops_at_a_write_that_its_closing_swap_passed(world, is_collected):
    world.bucket.is_like_minio = True
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    world.bucket.place(NEW).faults = []
    swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
    moving = a.spawn(a.db.move(NEW))
    await swap.reached()
    await b.db.put("saved", 1)
    if is_collected:
        await b.db.snapshot()
        with standing_still(a):
            await b.db.gc(keep_history=0)
    b.crash()
    world.bucket.delete("head")
    world.bucket.heal(swap)
    for attempt in moving, a.db.move(NEW):
        with pytest.raises(Unfinished, match=f"recover --to {NEW}"):
            await attempt
    assert not open_places(world)
    await recover_to(a, NEW)
    assert list(await records((await start_at(world, "c", NEW)).db)) == ["first", "saved"]


@pytest.mark.parametrize("way", ["move", "recovery"])
@virtual
async def test_a_checkout_that_joined_later_knows_where_the_store_has_been(world, way):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    await leave(world, a, way, HOME, THIRD)
    await leave(world, await start_at(world, "a", THIRD, follow=False), way, THIRD, NEW)
    c = await start_at(world, "c", NEW, follow=False)
    await c.db.verify(bucket=True)
    world.bucket.objects = earlier
    for url in THIRD, NEW:
        world.bucket.place(url).objects.clear()
    with pytest.raises(NotLive, match=f"{HOME}.*--to {NEW}"):
        await recover_to(c, None)
    await recover_to(c, NEW)
    assert open_places(world) == [NEW]


@virtual
async def test_going_back_keeps_a_history_that_a_rollback_cut_off(world):
    a, b = await idle(world, "a", "b")
    await b.db.put("first", 1)
    earlier = dict(world.bucket.objects)
    await a.db.move(NEW)
    await a.db.put("precious", 1)
    await a.db.move(HOME)
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    await fill(b.db, 12)
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    await b.db.put("later", 1)
    world.bucket.delete("head")
    await recover_to(b, None)
    before = set(world.bucket.place(NEW).keys("lineages/"))
    await b.run(b.db.move(NEW))
    assert before <= set(world.bucket.place(NEW).keys("lineages/"))


class Fence:
    key, generation, is_lost = b"none", 0, False

    def check(self):
        if self.is_lost:
            raise LeaseLost("Its time is up.")


@pytest.mark.parametrize("way, to", [("move", NEW), ("recovery", NEW), ("recovery", None)])
@virtual
async def test_no_swap_of_head_leaves_after_its_lease_is_lost(world, way, to, monkeypatch):
    def put_on_a_slow_connection(bucket, key, *arguments, **options):
        fence.is_lost |= (bucket.url, key) == (HOME, "head")
        return put(bucket, key, *arguments, **options)

    [a], fence = await idle(world, "a"), Fence()
    await a.db.put("k", 1)
    await asyncio.sleep(5)
    put, checkout, before = type(a.bucket).put, checkout_of(a.db), world.bucket.read("head")
    monkeypatch.setattr(type(a.bucket), "put", put_on_a_slow_connection)
    monkeypatch.setattr("bucketlog.api.opening.ambient_fences", lambda _: [fence])
    with pytest.raises(LeaseLost):
        if way == "move":
            await move(checkout, checkout.client.at(to), "", [fence], None)
        else:
            await leave(world, a, way, HOME, to)
    assert world.bucket.read("head") == (before if way == "move" else None)


@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_a_checkout_of_a_backup_knows_where_the_store_has_been(world, endpoint):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    await a.db.move(NEW)
    await a.db.backup(BACKUP, endpoint=endpoint)
    world.bucket.objects = earlier
    world.bucket.place(NEW).objects.clear()
    c = await start_at(world, "c", BACKUP, endpoint, follow=False)
    await recover_to(c, NEW, endpoint=a.bucket.endpoint)
    assert HOME not in open_places(world)


@virtual
async def test_a_place_that_was_left_by_way_of_another_server_is_remembered(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    await a.db.move(THIRD, endpoint=FAR)
    await (await start_at(world, "b", THIRD, FAR, follow=False)).db.move(NEW, endpoint=a.bucket.endpoint)
    c = await start_at(world, "c", NEW, follow=False)
    world.bucket.objects = earlier
    world.bucket.place(NEW).objects.clear()
    with pytest.raises(NotLive, match=f"{HOME}.*--to {NEW}"):
        await recover_to(c, None)
    await recover_to(c, NEW)
    assert open_places(world) == [NEW]


@pytest.mark.parametrize("is_recovered", [False, True])
@virtual
async def test_no_move_goes_over_a_history_that_a_rollback_cut_off(world, is_recovered):
    a, b = await idle(world, "a", "b")
    await b.db.put("first", 1)
    earlier = dict(world.bucket.objects)
    await a.db.move(NEW)
    await a.db.put("precious", 1)
    await a.db.move(HOME)
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    await fill(b.db, 12)
    if is_recovered:
        world.bucket.delete("head")
        await recover_to(b, None)
        await fill(b.db, 2)
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    before = set(world.bucket.place(NEW).keys("lineages/"))
    with pytest.raises(JoinRefused, match="may not be in this store's log"):
        await b.db.move(NEW)
    assert before == set(world.bucket.place(NEW).keys("lineages/"))
