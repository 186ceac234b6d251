"""One running job, and an outage around it."""

import asyncio

from support.job_world import start_runner, until

from bucketlog import JobDefinition
from bucketlog_lab.simulation import true_time

TTL = 10


class Steps(list):
    """A job that acts once a second, and notes (attempt, time)."""

    async def run(self, job):
        for _ in range(job.args):
            self.append((job.attempt, true_time()))
            await asyncio.sleep(1)
        return {"add": {"total": 1}}

    def definition(self, **settings):
        return {"job": JobDefinition(function=self.run, **settings)}

    def times(self, attempt):
        return [at for number, at in self if number == attempt]


async def one_running_job(world, steps, count=40, **settings):
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", count)
    holder = await start_runner(world, "holder", steps.definition(**settings), ttl=TTL)
    await until(lambda: steps)
    return db, holder


async def fail_for(world, seconds, kind="outage", method=None):
    fault = world.bucket.inject(kind, method)
    await asyncio.sleep(seconds)
    world.bucket.heal(fault)
