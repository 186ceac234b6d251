"""Short-lived members that prepare a run and close it."""

import asyncio
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec

from bucketlog import aio, errors
from bucketlog.local.files import Files
from bucketlog.local.folder import FOLDER_NAME
from bucketlog.local.state import CopyState
from bucketlog_lab.chaos import holding
from bucketlog_lab.chaos.client import REPAIR, Client, Role
from bucketlog_lab.chaos.files import Ending, Entry
from bucketlog_lab.checker.events import JobEnded
from bucketlog_lab.fleet import Link
from bucketlog_lab.simulation import records

_JOBS_AT_ONCE = 200


async def create(_: Link, task: tuple[str, str]) -> None:
    await aio.init(*task)


async def audit(_: Link, task: tuple[Any, bool]) -> Ending | None:
    """From an empty disk and cache: see that the work can be finished, and record the log and the run's records."""
    role, may_write = task
    client, ending = Client(msgspec.convert(role, Role)), None
    client.tolerated = (errors.Unavailable,)
    await client.open(0, follow=False)
    client.tolerated = ()
    with client.going_on():
        if may_write:
            await asyncio.gather(_take_abandoned_locks(client), _finish_jobs(client))
        entries: list[Entry] = []
        client.note = entries.append  # in one piece, they compress far better
        try:
            ending = await client.insist(lambda: _read_everything(client))
        finally:
            client.note = client.file.write
            client.file.write_all(entries)
        if client.options["verify_bucket"]:
            await client.insist(lambda: client.db.verify(bucket=True))
    await client.close()
    return ending


async def _take_abandoned_locks(client: Client) -> None:
    async def take(name: str) -> None:
        async with client.lease(name, ttl=client.options["ttl"], wait=None):
            await records.add(client)

    leases = await client.insist(client.db.leases)
    await asyncio.gather(*(take(lease.name) for lease in leases if lease.name.startswith(client.run_prefix)))


async def _finish_jobs(client: Client) -> None:
    async def jobs() -> list[Any]:
        return [job for job in await client.insist(client.db.jobs.list) if job.id.startswith(f"{client.role.run}-")]

    if unfinished := sum(not job.has_ended for job in await jobs()):
        client.tally("jobs left for the audit to finish", unfinished)
        await holding.work(client, lambda _: asyncio.sleep(0), until_idle=True, concurrency=_JOBS_AT_ONCE)
    for job in await jobs():
        allowed = holding.ATTEMPTS[job.name.rpartition("-")[2]]
        client.record(JobEnded, job=job.id, state=job.state, attempts_allowed=allowed)


async def _read_everything(client: Client) -> Ending:
    await client.scan(client.run_prefix)
    await client.scan(f"result/{client.role.run}-")
    position = await client.sync()
    try:
        await client.read_log(client.role.start.commit)
    except errors.HistoryGone:  # the scenario collects, and so it has recorded the log as it went
        await client.read_log()
    return Ending(client.role.checkout, position.commit, position.digest, is_verified=False)


async def inspect(_: Link, task: tuple[Any, float]) -> Ending | None:
    """Where a checkout ends. After `verify_until`, it is spared working out its digest from every record."""
    role, verify_until = task
    client, ending = Client(msgspec.convert(role, Role)), None
    await client.open(0, follow=False)
    client.tolerated = ()
    with client.going_on():
        is_verified = client.now() < verify_until
        if not is_verified:
            _check_every_file(client)
        elif (await client.insist(client.db.verify)).repaired:
            client.tally(f"{REPAIR}: {client.role.checkout}")
        position = await client.insist(client.sync)
        ending = Ending(client.role.checkout, position.commit, position.digest, is_verified)
    await client.close()
    return ending


def _check_every_file(client: Client) -> None:
    """The part of `verify` that takes under a second for 40 million records. The rest takes most of a minute."""

    def check(state: CopyState) -> None:
        tables = files.tables(state)
        for table in *tables.parts, *tables.runs:
            table.check(thorough=True)
        for rounds in files.tail(state.base, state.position):
            rounds.changes()
        files.database.check()

    with closing(Files(Path(client.role.path, FOLDER_NAME), client.env)) as files:
        files.consistently(check)
