"""`write_ids` names writes that a shield keeps going, and those whose tasks ended before they were gathered."""

import asyncio
import pickle

import pytest

from bucketlog import Unavailable, write_ids
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


async def awaiting(make):
    return await make()


async def in_a_group(make):
    async with asyncio.TaskGroup() as group:
        group.create_task(awaiting(make))


async def later(make):
    await asyncio.sleep(1)
    await make()


WAYS = pytest.mark.parametrize(
    "way",
    [
        awaiting,
        later,
        in_a_group,
        lambda make: asyncio.wait_for(make(), 2),
        lambda make: asyncio.gather(asyncio.sleep(60), make()),
        lambda make: asyncio.gather(asyncio.sleep(60), awaiting(make)),
        lambda make: asyncio.gather(make(), asyncio.sleep(60), return_exceptions=True),
    ],
)


async def timed_out(work):
    with pytest.raises(TimeoutError) as ended:
        async with asyncio.timeout(3):
            await work
    return ended.value


@WAYS
@virtual
async def test_a_shielded_write_that_is_under_way_is_named(world, way):
    db = (await world.start("a")).db
    world.bucket.inject("unsent", "PUT")
    adding = asyncio.create_task(db.add("n"))
    [id] = write_ids(await timed_out(way(lambda: asyncio.shield(adding))))
    world.bucket.heal()
    assert await adding
    assert (await db.outcome(id)).saved


@virtual
async def test_a_shielded_write_that_has_ended_since_is_named(world):
    db = (await world.start("a")).db
    world.bucket.inject("unsent", "PUT")
    error = await timed_out(asyncio.shield(adding := asyncio.gather(db.add("n"), awaiting(lambda: db.add("n")))))
    world.bucket.heal()
    await adding
    assert [(await db.outcome(id)).saved for id in write_ids(error)] == [True, True]
    assert write_ids(pickle.loads(pickle.dumps(error.__cause__))) == write_ids(error)


@virtual
async def test_a_shielded_call_that_has_no_id_to_name_writes_nothing(world):
    async def slowly(txn):
        await asyncio.sleep(5)
        txn.put("k", 1)

    db = (await world.start("a")).db
    call = asyncio.create_task(db.transact(slowly))
    assert write_ids(await timed_out(asyncio.shield(call))) == []
    with pytest.raises(Unavailable, match="Nothing was written"):
        await call
    assert (await db.get("k")).value is None


@WAYS
@virtual
async def test_a_write_whose_task_ended_before_its_gather_began_is_named(world, way):
    db = (await world.start("a")).db
    adding, unrelated = asyncio.create_task(db.add("n")), asyncio.create_task(db.add("m"))
    await asyncio.sleep(5)
    assert adding.result() and unrelated.result()
    [id] = write_ids(await timed_out(way(lambda: asyncio.gather(adding, asyncio.sleep(60)))))
    assert (await db.outcome(id)).saved
