"""Saves a ledger with jobs in every stage: python write_ledger.py FILE. Run it with the release that is to write it."""

import asyncio
import json
import sys
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger, manage
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World


async def step(job):
    await asyncio.sleep(job.args.get("seconds", 0))
    if job.args.get("fails"):
        raise ValueError


def job(id, *after, name="step", when="done", delay=0, **args):
    return {"name": name, "id": id, "after": after, "when": when, "delay": delay, "args": args}


DEFINITIONS = {
    "step": JobDefinition(function=step),
    "again": JobDefinition(function=step, retries=1, backoff=100, limit=1),
    "deploy": JobDefinition(function=step, limit=1, limit_by="site"),
}


async def write(world, path):
    db, runner = (await world.start("user")).db, await world.start("runner")
    runner.spawn(runner.db.work(DEFINITIONS, concurrency=8, ttl=3))
    await asyncio.sleep(2)
    await db.commit(
        submit=[
            *(job("done"), job("failed", fails=True), job("skipped", "failed"), job("running", seconds=1000)),
            *(job("held", "done", "running"), job("report", "failed", "running", when="ended")),
            *(job("backing off", name="again", fails=True), job("behind it", name="again")),
            *(job(f"deploy {n}", name="deploy", site="a", seconds=1000) for n in (1, 2, 3)),
            *(job("deploy later", name="deploy", site="b", delay=200), job("later", delay=200)),
            *(job("cancelled", "running"), job("tied", delay=500), job("cleanup", "tied", when="ended")),
        ]
    )
    await asyncio.sleep(10)
    runner.crash()
    await db.jobs.cancel("cancelled")
    await db.jobs.cancel("deploy 2")  # its place in line stays
    await db.commit(submit=[job("waiting"), job("permitted", name="deploy", site="c")])
    checkout = checkout_of(db)
    now = checkout.clock.time()
    await checkout.update(lambda view: manage.cancellation(ledger.load(view, "tied"), now))  # as a rewind does
    rows = [row for start in (keys.LEDGER, keys.GRANTS) for row in checkout.local.view().scan(start, prefix_end(start))]
    records = [[key[1:].decode(), value.decode(), version] for key, value, version in rows]
    states = {job.id: job.state for job in await db.jobs.list()}
    path.write_text(json.dumps({"time": now, "states": states, "records": records}) + "\n")


if __name__ == "__main__":
    with World() as world:
        run(write(world, Path(sys.argv[1])))
