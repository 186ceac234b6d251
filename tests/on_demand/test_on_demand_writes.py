"""A checkout on demand fetches the old records that judging needs. The digest shows that it had the right ones."""

import asyncio

import pytest
from support.interrupted_writes import in_own_line
from support.on_demand_stores import TUNING, is_fetch, on_demand, rows, scanned, varied_store

from bucketlog import Conflict, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

COMMITS = {
    "put": {"put": {"k/0010": 1, "k/2100": 2, "k/0011": 3}},
    "delete": {"delete": ["k/0010", "k/2603", "k/0011"]},
    "patch": {"patch": {"k/0010": {"a": 1}}},
    "add": {"add": {"k/0011": 2}, "at_most": {"k/0011": 2}},
    "expect": {"put": {"x": 1}, "expect": {"k/0010": 1, "k/0011": 0}},
    "prefix": {"delete_prefix": ["k/26"]},
    "large prefix": {"delete_prefix": ["k/", "flags/"]},
    "attached": {"put": rows("k/", range(0, 4000, 9), 7)},
    "judged ahead": {"put": rows("k/", range(3000), 7), "patch": {"k/3500": {"a": 1}}},
}


@pytest.mark.parametrize("name", COMMITS)
@virtual
async def test_a_lone_writer_commits(name):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        await full.db.close()
        runner = await on_demand(world)
        saved = await runner.db.commit(**COMMITS[name])
        full = await world.start("full", max_staleness=0)
        assert await scanned(runner.db) == await scanned(full.db)
        assert full.db.position.commit == saved.commit
        checkout_of(full.db).local.check(thorough=True)


@pytest.mark.parametrize("expect", [{"k/0010": 0}, {"k/0011": 1}, {"k/2100": 1}, {"k/0002": 1}])
@virtual
async def test_a_precondition_on_a_record_that_is_not_held_is_judged_by_that_record(expect):
    with World(tuning=TUNING) as world:
        await varied_store(world)
        with pytest.raises(Conflict):
            await (await on_demand(world)).db.commit(put={"x": 1}, expect=expect)


@virtual
async def test_a_write_that_cannot_be_judged_holds_up_no_other_line():
    with World(tuning=TUNING) as world:
        await (await varied_store(world)).db.close()
        runner = await on_demand(world, keep=["flags/"], timeout=10)
        world.bucket.inject("internal", "GET", when=is_fetch)
        stuck = runner.spawn(runner.db.put("k/0010", 1))
        await asyncio.sleep(0.5)
        await runner.run(in_own_line(runner.db, runner.db.put("flags/0001", 1)))
        assert not stuck.done()
        with pytest.raises(Unavailable):
            await stuck


@virtual
async def test_a_crowd_with_no_full_checkout_lands_every_write():
    with World(tuning=TUNING) as world:
        await (await varied_store(world)).db.close()
        runners = [await on_demand(world, f"runner{number}") for number in range(8)]

        async def write(node, number):
            for step in range(6):
                await node.db.commit(put={f"k/{number * 480 + step * 70:04d}": step}, add={"count": 1})

        await asyncio.gather(*(node.run(write(node, number)) for number, node in enumerate(runners)))
        full = await world.start("full", max_staleness=0)
        assert (await full.db.get("count")).value == 48
        checkout_of(full.db).local.check(thorough=True)


@pytest.mark.parametrize("fault", ["drip_body", "hang", "internal"])
@virtual
async def test_a_combiner_whose_fetches_stall_gives_way(fault):
    with World(tuning=TUNING) as world:
        await (await varied_store(world)).db.close()
        runners = [await on_demand(world, f"runner{number}", timeout=5) for number in range(5)]
        for _ in range(5):
            await asyncio.gather(*(node.run(node.db.add("count")) for node in runners))
        *_, writer, combiner = sorted(runners, key=lambda node: node.db.is_combining)
        assert combiner.db.is_combining
        world.bucket.inject(fault, "GET", client=combiner.name, seconds=60, when=is_fetch)
        assert (await writer.run(writer.db.put("k/0010", 1, if_version=1))).commit


async def busy_crowd(world, monkeypatch):
    """Gives its runners, with the combiner last. They go on writing a record that all of them hold."""

    async def write(db):
        while True:
            await db.add("count")

    monkeypatch.setattr(timing, "_RINGING_CROWD", 3)
    await (await varied_store(world)).db.close()
    runners = [await on_demand(world, f"runner{number}", timeout=4) for number in range(8)]
    for node in runners:
        node.spawn(write(node.db))
    await asyncio.sleep(2)
    return sorted(runners, key=lambda node: node.db.is_combining)


@pytest.mark.parametrize("fault", ["drip_body", "hang", "internal"])
@virtual
async def test_a_crowds_combiner_whose_fetches_stall_gives_way(fault, monkeypatch):
    with World(tuning=TUNING) as world:
        *_, writer, combiner = await busy_crowd(world, monkeypatch)
        await writer.run(writer.db.put("k/3010", 1))
        world.bucket.inject(fault, "GET", client=combiner.name, seconds=60, when=is_fetch)
        assert (await writer.run(writer.db.put("k/0010", 1, if_version=1))).commit
        assert not combiner.db.is_combining


@virtual
async def test_a_crowd_is_not_handed_on_and_on_when_everyones_fetches_stall(monkeypatch):
    with World(tuning=TUNING) as world:
        runners, combiners = await busy_crowd(world, monkeypatch), set()
        await runners[0].run(runners[0].db.put("k/3010", 1))
        writer = await on_demand(world, "patient")
        stall = world.bucket.inject("internal", "GET", when=is_fetch)
        writing = writer.spawn(writer.db.put("k/0010", 1))
        for _ in range(55):
            combiners |= {node for node in (*runners, writer) if node.db.is_combining}
            await asyncio.sleep(0.1)
        assert len(combiners) == 2
        world.bucket.heal(stall)
        assert (await writing).commit
