"""Jobs carry on from the ledger that each release left, with its runner dead. `write_ledger.py` made them."""

import asyncio
import json
from itertools import groupby
from pathlib import Path

import pytest
from msgspec.structs import replace

from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, prefix_end
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

LEDGERS = {path.stem: json.loads(path.read_text()) for path in sorted(Path(__file__).parent.glob("ledger-*.json"))}


async def load(world, released):
    """One commit for each version, so that a claim still has its grant's."""
    db = (await world.start("user")).db
    checkout = checkout_of(db)
    await asyncio.sleep(released["time"] - checkout.clock.time())
    for _, rows in groupby(sorted(released["records"], key=lambda row: row[2]), lambda row: row[2]):
        await checkout.commit(Request(ledger.writes_of({SYSTEM + key.encode(): it.encode() for key, it, _ in rows})))
    assert await states(db) == released["states"]
    return db


async def states(db):
    return {job.id: job.state for job in await db.jobs.list()}


async def finish(db):
    """The starts and ends, in order. The definitions name no limit, so those of the store hold."""
    events = []

    async def step(job):
        events.append(f"+{job.id}")
        await asyncio.sleep(60 if job.id == "failed" else 5)
        events.append(f"-{job.id}")

    definitions = dict.fromkeys(["step", "again", "deploy"], JobDefinition(function=step))
    await db.work(definitions, concurrency=16, until_idle=True)
    return events


@pytest.mark.parametrize("released", LEDGERS.values(), ids=LEDGERS)
@virtual
async def test_every_job_goes_on_once_and_in_its_order(released):
    with World() as world:
        db = await load(world, released)
        assert [job.id for job in await db.jobs.retry_many(since=0)] == ["failed", "skipped"]
        events = await finish(db)
        unrun = dict.fromkeys(["cancelled", "deploy 2", "tied"], "cancelled")
        assert await states(db) == dict.fromkeys(released["states"], "done") | unrun
        assert sorted(it[1:] for it in events if it[0] == "+") == sorted(released["states"].keys() - {"done", *unrun})
        for first, then in [
            ("running", "held"),
            ("running", "report"),
            ("failed", "report"),
            ("failed", "skipped"),
            ("backing off", "behind it"),
            ("deploy 1", "deploy 3"),
        ]:
            assert events.index(f"-{first}") < events.index(f"+{then}")
        holds = checkout_of(db).local.view().scan(keys.HOLDS, prefix_end(keys.HOLDS))
        assert all(key.startswith(keys.LIMITS) or value == b"0" for key, value, _ in holds)


@virtual
async def test_a_held_job_that_the_first_release_cancelled_waits_again_when_it_is_retried():
    """That release dropped the fields that it did not know, and left the ties."""
    with World() as world:
        db = await load(world, released := LEDGERS["ledger-c3467f6"])
        entry = ledger.load(checkout_of(db).local.view(), "held")
        stored = replace(entry.stored, after=[]).ended("cancelled", released["time"])
        await checkout_of(db).commit(ledger.transition(entry, stored, ""))
        await db.jobs.retry("held")
        events = await finish(db)
        assert events.index("-running") < events.index("+held")
