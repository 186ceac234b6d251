"""Idle runners do not race, and dead ones do not hold jobs up for long. Times here are virtual."""

import asyncio

import pytest
from support.job_world import start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys
from bucketlog.jobs.runner import custody
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation import true_time, virtual


@pytest.fixture
def claims(monkeypatch):
    names, claim = [], custody.obtain

    def counted(checkout, name, *rest, **options):
        names.append(name)
        return claim(checkout, name, *rest, **options)

    monkeypatch.setattr(custody, "obtain", counted)
    return names


async def idle_fleet(world, definitions, size, **options):
    db = (await world.start("director")).db
    runners = [await start_runner(world, f"r{n}", definitions, **options) for n in range(size)]
    await asyncio.sleep(10)
    return db, runners


def in_line(db, runners):
    places = sorted(checkout_of(db).local.view().scan(keys.IDLE, prefix_end(keys.IDLE)), key=lambda row: row[2])
    by_name = {runner.name.encode(): runner for runner in runners}
    return [by_name[key.removeprefix(keys.IDLE).partition(b"/")[0]] for key, _, _ in places]


async def time_to_start(db, starts, name="job"):
    began, before = true_time(), len(starts)
    job = await db.jobs.submit(name)
    await db.jobs.wait(job.id)
    return starts[before][2] - began


@pytest.mark.parametrize("size", [1, 3, 30])
@virtual
async def test_one_job_takes_one_claim(world, starts, claims, size):
    db, _ = await idle_fleet(world, starts.definition(), size)
    assert max([await time_to_start(db, starts) for _ in range(5)]) < 1.5
    assert len(claims) == 5


@virtual
async def test_the_only_able_runner_does_not_wait_for_the_others(world, starts, claims):
    db, _ = await idle_fleet(world, starts.definition(), 20)
    await start_runner(world, "special", {"rare": starts.run})
    await asyncio.sleep(2)
    assert await time_to_start(db, starts, "rare") < 1.5
    assert len(claims) == 1


@virtual
async def test_a_backlog_is_shared_without_racing(world, starts, claims):
    db, _ = await idle_fleet(world, starts.definition(), 5, concurrency=2)
    await db.commit(submit=[{"name": "job", "args": {"seconds": n % 7}} for n in range(100)])
    await until(lambda: len(starts) == 100)
    assert len(claims) <= 105


@virtual
async def test_dead_idle_runners_delay_one_job_only(world, starts):
    db, runners = await idle_fleet(world, starts.definition(), 12, concurrency=4)
    for runner in runners[:10]:
        runner.crash()
    assert await time_to_start(db, starts) < 6
    assert await time_to_start(db, starts) < 1.5


@virtual
async def test_where_runners_are_often_killed_jobs_stop_waiting_for_them(world, starts):
    db, runners = await idle_fleet(world, starts.definition(), 30)
    for runner in in_line(db, runners)[::2]:
        runner.crash()
    for _ in range(3):
        assert await time_to_start(db, starts) > 1.4
    await asyncio.sleep(7)
    assert max([await time_to_start(db, starts) for _ in range(8)]) < 1


@virtual
async def test_runners_that_were_passed_over_and_came_back_start_no_races(world, starts, claims):
    db, runners = await idle_fleet(world, starts.definition(), 12)
    for runner in in_line(db, runners)[:8:2]:
        runner.pause()
        assert await time_to_start(db, starts) > 1.4
        runner.resume()
    await asyncio.sleep(10)
    claims.clear()
    for _ in range(5):
        await time_to_start(db, starts)
    assert len(claims) == 5


@virtual
async def test_a_dead_idle_runner_does_not_hold_a_job_behind_a_backlog(world, starts):
    db, runners = await idle_fleet(world, starts.definition(), 2)
    runners[0].crash()
    await db.commit(submit=[{"name": "job", "id": str(n), "args": {"seconds": 2}} for n in range(30)])
    await until(lambda: "0" in starts.ids)
    assert len(starts) < 15


@virtual
async def test_a_runner_that_was_passed_over_rejoins(world, starts):
    db, (first, second) = await idle_fleet(world, starts.definition(), 2)
    first.pause()
    await time_to_start(db, starts)
    second.control.drain()
    await second.working
    first.resume()
    assert await time_to_start(db, starts) < 1.5


@virtual
async def test_an_outage_does_not_bring_everyones_turn(world, starts, claims):
    db, runners = await idle_fleet(world, starts.definition(), 20)
    runners[0].crash()
    await db.jobs.submit("job")
    await asyncio.sleep(1.2)
    world.bucket.inject("outage")
    await asyncio.sleep(60)
    world.bucket.heal()
    await until(lambda: starts)
    await asyncio.sleep(10)
    assert len(claims) <= 3


@pytest.mark.parametrize(("size", "lookouts"), [(40, 0), (55, 1)])
@virtual
async def test_only_the_first_of_a_large_idle_fleet_polls_often(world, starts, size, lookouts):
    db, runners = await idle_fleet(world, starts.definition(), size, concurrency=2)
    await time_to_start(db, starts)
    await asyncio.sleep(90)
    world.bucket.requests.clear()
    await asyncio.sleep(10)
    polls = [world.bucket.count("GET", "head", runner.name) for runner in runners]
    assert sum(count > 60 for count in polls) == lookouts and max(polls) <= 105
    assert not lookouts or await time_to_start(db, starts) < 0.3
