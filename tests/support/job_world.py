"""Runners on the virtual bucket."""

import asyncio

from support.waiting import until_async

from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.model import WorkControl
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation import true_time


class Starts(list):
    """A job function that notes (id, generation, time), sleeps for its arguments' seconds, and counts itself."""

    async def run(self, job):
        self.append((job.id, job.generation, true_time()))
        await asyncio.sleep((job.args or {}).get("seconds", 0))
        return {"put": {f"result/{job.id}": job.generation}, "add": {"total": 1}}

    def definition(self, **settings):
        return {"job": JobDefinition(function=self.run, **settings)}

    @property
    def ids(self):
        return [id for id, _, _ in self]


async def start_runner(world, name, functions, **options):
    return _working(await world.start(name), functions, options)


async def apply_and_start(world, name, functions, **options):
    node = await world.start(name)
    await node.run(node.db.apply(functions, allow_removal=True))
    return _working(node, functions, options)


def _working(node, functions, options):
    node.control = WorkControl()
    node.working = node.spawn(node.db.work(functions, control=node.control, **options))
    return node


async def until(condition, seconds=120):
    await until_async(condition, seconds, every_s=0.05)


def outcomes(job):
    return [attempt.outcome for attempt in job.attempts]


def holds_left(db):
    return [key for key, _, _ in checkout_of(db).local.view().scan(keys.HOLDS, prefix_end(keys.HOLDS))]


async def end_as_old_runner(db, id, state):
    """0.1.0 rewrites the job's own records, and knows nothing of what waits for it."""
    checkout = checkout_of(db)
    entry = await checkout.read(lambda view: ledger.load(view, id), 0)
    await checkout.commit(ledger.transition(entry, entry.stored.ended(state, checkout.clock.time()), ""))


async def outcomes_of_a_job_that_writes_while_nobody_can_commit(world, kind, seconds):
    """Its runner's polls and renewals work throughout."""

    async def job(_):
        fault = world.bucket.inject(kind, "PUT", "head")
        asyncio.get_running_loop().call_later(seconds, world.bucket.heal, fault)
        await holder.db.commit(add={"count": 1})

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": job})
    ended = await db.jobs.wait("one", seconds + 100)
    assert ended.state != "done" or (await db.get("count")).value == 1
    return outcomes(ended)
