"""A store knows where it lives, and a copy of it takes no write."""

import asyncio

import pytest
from support.places import FAR, HOME, NEW, THIRD, contents, copy_by_hand, recover_to, start_at
from support.upkeep import ON_REQUEST, UNASKED, bulk_import, fill, records, recover

from bucketlog import Conflict, NotLive
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("url, endpoint", [(NEW, None), ("s3://other/store", None), (HOME, FAR), (NEW, FAR)])
@virtual
async def test_a_copy_can_be_read_but_takes_no_write_lease_or_job(url, endpoint):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 30)
        await a.db.jobs.submit("job")
        place = copy_by_hand(world.bucket, world.bucket.place(url, endpoint))
        before, db = contents(place), (await start_at(world, "b", url, endpoint)).db
        assert await records(db) == await records(a.db) and (await db.get_at("k/0000", 1)).value == 0

        async def lease():
            async with db.lease("x", ttl=3):
                pytest.fail("a copy granted a lease")

        for write in (
            db.put("k", 1),
            db.put("large", "x" * 5000),
            db.jobs.submit("job"),
            lease(),
            db.work({"job": lambda job: pytest.fail("a copy ran a job")}, until_idle=True),
            db.snapshot(),
            db.gc(keep_history=0),
            db.rewind(3),
            db.outcome("00000000001f0200" + "00" * 8),
            db.move("s3://virtual/elsewhere"),
            bulk_import(db, {"i": 1}),
        ):
            with pytest.raises(NotLive, match=f"a copy of the store at {HOME}"):
                await write
        assert contents(place) == before
        assert ((await db.status()).copy_of, (await a.db.status()).copy_of) == (HOME, None)
        await a.db.put("k", 1)


@virtual
async def test_a_copy_that_is_made_the_moment_that_init_returns_is_known():
    with World() as world:
        node = world.machine("a").new_node()
        await node.run(node.init())
        copy_by_hand(world.bucket, world.bucket.place(HOME, FAR))
        with pytest.raises(NotLive):
            await (await start_at(world, "b", HOME, FAR)).db.put("k", 1)


@virtual
async def test_a_member_whose_settings_now_lead_to_a_copy_is_refused():
    with World() as world:
        await (await world.start("a")).db.put("k", 1)
        copy_by_hand(world.bucket, world.bucket.place(HOME, FAR))
        with pytest.raises(NotLive):
            await (await start_at(world, "a", HOME, FAR)).db.put("k", 2)


@virtual
async def test_a_follower_of_a_copy_does_no_upkeep_there():
    with World(tuning=UNASKED) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 200)
        place = copy_by_hand(world.bucket, world.bucket.place(NEW))
        await start_at(world, "b", NEW)
        before = contents(place)
        await asyncio.sleep(300)
        assert {key: body for key, body in contents(place).items() if not key.startswith("census/")} == before


@virtual
async def test_another_name_for_the_same_server_is_no_copy_and_is_examined_once_by_each_process():
    with World() as world:
        a = await world.start("a")
        world.bucket.place(HOME, FAR).objects = world.bucket.objects
        await (await world.start("b", follow=False)).db.close()
        for value in range(3):
            b = await start_at(world, "b", HOME, FAR, follow=False)
            for key in "j", "k":
                await b.db.put(key, value)
        assert (await records(a.db))["k"][0] == 2
        assert sum(world.bucket.count("DELETE", client=node.name) for node in b.machine.nodes) == 3  # the test's object


@virtual
async def test_a_place_that_has_become_a_copy_refuses_a_checkout_that_once_wrote_there():
    with World() as world:
        a, away = await world.start("a"), await world.start("away", follow=False)
        await away.db.put("k", 1)
        await a.db.move(NEW)
        before = contents(copy_by_hand(world.bucket.place(NEW), world.bucket))
        with pytest.raises(NotLive):
            await away.db.put("k", 2)
        assert contents(world.bucket) == before


@pytest.mark.parametrize("is_restarted", [False, True])
@virtual
async def test_a_mirror_at_the_old_address_refuses_a_checkout_that_once_wrote_there(is_restarted):
    with World() as world:
        a, away = await world.start("a"), await world.start("away", follow=False)
        await away.db.put("k", 1)
        await a.db.move(HOME, endpoint=FAR)
        before = contents(copy_by_hand(world.bucket.place(HOME, FAR), world.bucket))
        await asyncio.sleep(5)

        async def lease(db):
            async with db.lease("x", ttl=3):
                pytest.fail("a mirror granted a lease")

        for write in lambda db: db.move(NEW), lambda db: db.put("k", 2), lease:
            away = await world.start("away", follow=False) if is_restarted else away
            with pytest.raises(NotLive, match=FAR):
                await write(away.db)
        assert contents(world.bucket) == before and not world.bucket.place(NEW).objects


@pytest.mark.parametrize("is_listed", [False, True])
@virtual
async def test_a_checkout_with_another_name_for_the_server_writes_on_through_a_move(is_listed):
    with World() as world:
        a = await world.start("a")
        for url in HOME, NEW:
            world.bucket.place(url, FAR).objects = world.bucket.place(url).objects
        await (a.db.endpoints(add=[FAR]) if is_listed else world.start("b", follow=False))
        b = await start_at(world, "b", HOME, FAR, follow=False)
        await b.db.put("k", 1)
        await a.db.move(NEW)
        assert await b.db.put("k", 2) and (await records(a.db))["k"][0] == 2


@virtual
async def test_a_copy_is_recovered_from_only_deliberately():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 5)
        copy_by_hand(world.bucket, world.bucket.place(NEW))
        b = await start_at(world, "b", NEW)
        with pytest.raises(NotLive, match="recover --to"):
            await recover_to(b, None)
        with pytest.raises(Conflict, match="healthy"):
            await recover_to(b, THIRD)
        assert "NOT checked or closed" in (await recover_to(b, THIRD, force=True)).finding
        b = await start_at(world, "b", THIRD)
        assert (await b.db.put("k", 1)).commit > 10**9 > (await a.db.put("k", 2)).commit
        with pytest.raises(Conflict, match="healthy"):
            await recover(a)
