"""A member of a `(str, Enum)` stands for its text, though `str` and f-strings give its name."""

from enum import Enum

import pytest
from support.schedule_world import ScheduleWorld

from bucketlog import JobDefinition, LeaseHeld
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

Name = Enum("Name", {"DEPLOY": "deploy", "NIGHTLY": "nightly", "BILL": "bill"}, type=str)


@virtual
async def test_it_names_the_same_lease():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        async with a.db.lease("deploy"):
            with pytest.raises(LeaseHeld):
                async with b.db.lease(Name.DEPLOY, wait=0):
                    pass


@virtual
async def test_it_names_the_same_job_and_queue():
    with World() as world:
        db = (await world.start("a")).db
        await db.jobs.submit("bill", id="nightly", queue="deploy")
        assert not (await db.jobs.submit(Name.BILL, id=Name.NIGHTLY, queue=Name.DEPLOY)).created
        await db.jobs.submit("bill", id="next", after=[Name.NIGHTLY])
        assert (await db.jobs.cancel(Name.NIGHTLY)).state == (await db.jobs.show("next")).state == "cancelled"
        assert await db.queues.pause(Name.DEPLOY) and not await db.queues.pause("deploy")


@virtual
async def test_it_names_the_same_scheduled_job():
    async def run(job):
        ids.append(job.id)

    with ScheduleWorld() as world:
        node, ids, jobs = await world.start("a"), [], {Name.BILL: JobDefinition(function=run, schedule="* * * * *")}
        await node.db.apply(jobs)
        await node.run(node.db.work(jobs, max_jobs=1))
        assert ids == ["bill@2027-01-15T08:01:00Z"]
