"""Activities under leases: locks with fenced writes, and jobs."""

import asyncio
from contextlib import suppress
from typing import Any

from bucketlog import errors
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.model import WorkControl
from bucketlog_lab.chaos.client import Client
from bucketlog_lab.simulation import records

ATTEMPTS = {"once": 1, "thrice": 3}
HOLDER = "holder"


async def fenced_write(client: Client) -> None:
    """It does not ask whether the lease is still held: stopping it is the store's job."""
    with suppress(errors.Unavailable, errors.OutcomeUnknown, errors.Conflict):
        await client.rng.choice((records.put, records.add))(client)


async def hold_lock(client: Client) -> None:
    rng = client.rng
    async with client.lease(f"{client.prefix}lock", ttl=client.options["ttl"], wait=rng.choice((0, 5, 10))) as lease:
        with client.announcing(HOLDER):
            for _ in range(rng.randint(1, 5)):
                client.note_held(lease)
                await fenced_write(client)
                await client.rest(rng.uniform(0, client.options["ttl"] / 4))


async def submit(client: Client) -> None:
    """Now and then several processes come to the same id."""
    number = max(0, int(client.elapsed_s() * client.options["jobs_per_s"] * 3) - client.rng.randint(0, 2))
    await submit_job(client, "thrice" if number % 5 else "once", str(number))


async def submit_job(client: Client, kind: str, id: str, queue: str = "") -> None:
    run = client.role.run
    with client.operation("submit"):
        await client.db.jobs.submit(f"{run}-{kind}", f"{run}-{id}", queue=run + queue)


async def work(client: Client, function: Any = None, queue: str = "", **options: Any) -> None:
    """Run this run's jobs, and drain when it ends."""

    async def usual(job: Any) -> None:
        with client.announcing(HOLDER):
            await client.rest(client.rng.choice((0, 0.1, 0.25, 0.5)) * client.options["ttl"])
            if client.rng.random() < 0.3:
                await fenced_write(client)

    async def drain_at_end() -> None:
        await client.rest()
        control.drain()

    run, control = client.role.run, WorkControl()
    jobs = {
        f"{run}-{kind}": JobDefinition(function=client.job(function or usual), attempts=attempts, queue=run)
        for kind, attempts in ATTEMPTS.items()
    }
    draining = asyncio.create_task(drain_at_end())
    try:
        with client.operation("work"):
            await client.db.work(jobs, ttl=client.options["ttl"], queues=[run + queue], control=control, **options)
    finally:
        draining.cancel()


async def keep_working(client: Client) -> None:
    """A runner under a service manager."""
    while await client.rest(0.1):
        with client.going_on():
            await work(client)
