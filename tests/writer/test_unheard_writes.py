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

    async def refused():  # from Python 3.14, asyncio reports an error that reaches a cancelled shield
        with pytest.raises(Unavailable, match="Nothing was written"):
            await db.transact(slowly)

    db = (await world.start("a")).db
    call = asyncio.create_task(refused())
    assert write_ids(await timed_out(asyncio.shield(call))) == []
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


@pytest.mark.parametrize("way", [lambda task: task, asyncio.shield, lambda task: asyncio.wait_for(task, 60)])
@virtual
async def test_a_write_that_was_awaited_as_it_ended_is_not_named_by_a_later_gather(world, way):
    db = (await world.start("a")).db
    await way(adding := asyncio.create_task(db.add("n")))
    assert write_ids(await timed_out(asyncio.gather(adding, asyncio.sleep(60)))) == []


@virtual
async def test_a_write_does_not_compare_the_tasks_that_await_it_with_each_other(world, monkeypatch):
    db, compared = (await world.start("a")).db, []
    writing = asyncio.create_task(later(lambda: db.add("n")))
    monkeypatch.setattr(type(writing), "__eq__", lambda task, other: compared.append(None) or task is other)
    await asyncio.gather(*(awaiting(lambda: writing) for _ in range(200)))
    assert len(compared) < 2000


@virtual
async def test_a_write_is_named_if_its_shield_is_cancelled_just_as_it_ends(world):
    db, caller = (await world.start("a")).db, asyncio.current_task()
    (adding := asyncio.create_task(db.add("n"))).add_done_callback(lambda _: caller.cancel())
    with pytest.raises(asyncio.CancelledError) as ended:
        await asyncio.shield(adding)
    caller.uncancel()
    [id] = write_ids(ended.value)
    assert (await db.outcome(id)).saved
