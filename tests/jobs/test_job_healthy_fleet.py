"""What guards against dead runners costs a healthy fleet no commits. Times here are virtual."""

import asyncio

from support.job_world import start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger.stragglers import StragglerMark
from bucketlog_lab.simulation import virtual


@virtual
async def test_a_busy_runner_evicts_nobody_for_a_job_that_waits_for_its_old_code(world, starts):
    director, ended = await world.start("director"), asyncio.Event()
    for name in "one", "other":
        await start_runner(world, name, starts.definition())
    await (db := director.db).jobs.submit("job", "long", {"seconds": 600})
    await until(lambda: starts)
    mark = StragglerMark(checkout_of(db), "retried", 30)
    assert await director.run(mark.take())
    director.spawn(mark.keep_until(ended.wait))
    await db.jobs.submit("job", "retried")
    before = (await db.sync()).commit
    await asyncio.sleep(60)
    assert (await db.sync()).commit == before
    ended.set()
    await until(lambda: "retried" in starts.ids, 5)


@virtual
async def test_a_backlog_of_many_priorities_takes_about_one_commit_a_job(world, starts):
    db = (await world.start("director")).db
    for number in range(4):
        await start_runner(world, f"r{number}", starts.definition(), concurrency=4)
    await asyncio.sleep(5)
    await db.commit(submit=[{"name": "job", "args": {"seconds": 0.05}, "priority": n} for n in range(300)])
    await until(lambda: len(starts) == 300)
    assert (await db.sync()).commit < 375
