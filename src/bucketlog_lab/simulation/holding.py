"""Activities under leases: locks and jobs, with TTLs short enough to expire in the fault phase."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from copy import copy
from functools import partial
from typing import Any

from bucketlog import aio
from bucketlog.errors import Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.model import WorkControl
from bucketlog_lab.checker.events import Troubled
from bucketlog_lab.checker.leases import BREAK
from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.client import SECRET, Activity, Client
from bucketlog_lab.simulation.loop import running_loop, true_time

LOCKS = ("deploy", "index")
ATTEMPTS = {"once": 1, "thrice": 3}
_TTLS_S = (3, 3, 4)
# A job draws its seconds and its number of writes. A long one outlasts a takeover, and is often caught writing.
_PACES = {"brief": ((0, 0.1), (0, 0, 0, 1, 4)), "usual": ((0, 0.5, 2.5, 5), (0, 0, 0, 1, 4)), "long": ((8,), (2, 8))}


@asynccontextmanager
async def _holding(client: Client, name: str, ttl_s: float, wait_s: float) -> AsyncIterator[Any]:
    async with client.lease(name, ttl=ttl_s, wait=wait_s) as lease:
        client.stage.holders[lease] = client
        try:
            yield lease
        finally:
            del client.stage.holders[lease]


async def hold_lock(client: Client, least_writes: int = 1) -> None:
    """It writes without asking whether it still holds the lease: stopping it is the store's job."""
    rng = client.rng
    name, ttl_s, wait_s = rng.choice(LOCKS[:1] * 3 + LOCKS), rng.choice(_TTLS_S), rng.choice((0, 5, 10))
    async with _holding(client, name, ttl_s, wait_s) as lease:
        for _ in range(least_writes + rng.randint(0, 4)):
            client.note_held(lease)
            await _write(client)
            await asyncio.sleep(rng.uniform(0, 2))


async def hold_both_locks(client: Client) -> None:
    """They share a heartbeat. Neither block writes, so each stays open whatever becomes of the other's lease."""
    rng, ttl_s = client.rng, client.rng.choice(_TTLS_S)

    async def hold(name: str) -> None:
        for _ in range(3):
            await asyncio.sleep(rng.uniform(0, 1))
            async with _holding(client, name, ttl_s, rng.choice((5, 10))):
                await asyncio.sleep(rng.uniform(0, 8 if name == LOCKS[0] else rng.choice((0.5, 0.5, 0.5, 8))))

    for outcome in await asyncio.gather(*map(hold, LOCKS), return_exceptions=True):
        if outcome:
            raise outcome


async def break_lock(client: Client) -> None:
    with client.operation("break"):
        await client.node.db.break_lease(client.rng.choice(LOCKS), message=BREAK)


async def impatient_lock(client: Client) -> None:
    await records.impatiently(hold_lock(client), client.rng.expovariate(3))


async def _write(client: Client, fatal: tuple[type[Error], ...] = (LeaseLost,)) -> None:
    write = client.rng.choice((records.put, records.add, records.put_many, records.increment))
    try:
        await client.rng.choice((_directly, _directly, _from_another_task, _through_another_handle))(client, write)
    except fatal:
        raise
    except Error:
        pass


async def _directly(client: Client, write: Activity) -> None:
    await write(client)


async def _from_another_task(client: Client, write: Activity) -> None:
    try:
        await client.in_unrelated_task(_directly(client, write))
    except LeaseLost:  # perhaps for another block's loss, which leaves this one's own writes alone
        await write(client)


async def _through_another_handle(client: Client, write: Activity) -> None:
    node, twin = client.node, copy(client)
    async with await aio.open(node.machine.path, environment=node.env, bucket=node.bucket, follow=False) as twin.db:
        await write(twin)


async def list_leases(client: Client) -> None:
    with client.operation("leases"):
        await client.node.db.leases()


def _job_id(client: Client) -> str:
    """Several processes come to the same one."""
    return f"job-{max(0, int(true_time() / 2) - client.rng.randint(0, 2))}"


async def submit(client: Client) -> None:
    id = _job_id(client)
    with client.operation("submit"):
        await client.node.db.jobs.submit("once" if id.endswith(("1", "5")) else "thrice", id)


async def submit_backlog(client: Client) -> None:
    """Mostly brief, so that completions carry claims."""
    id, rng = client.new_id(), client.rng
    jobs: list[Any] = [
        {"name": rng.choice(("once", "thrice", "thrice")), "id": f"{id}-{n}", "args": {"pace": some_pace(client, 0.9)}}
        for n in range(rng.randint(4, 12))
    ]
    with client.operation("submit"):
        await client.node.db.commit(submit=jobs)


async def submit_long_job(client: Client) -> None:
    with client.operation("submit"):
        await client.node.db.jobs.submit("thrice", client.new_id(), args={"pace": "long"})


async def submit_with_records(client: Client) -> None:
    id = client.new_id()
    await client.commit(put={records.some_key(client): id}, submit=[{"name": "thrice", "id": id}])


async def cancel_or_retry(client: Client) -> None:
    jobs, id = client.node.db.jobs, _job_id(client)
    with client.operation("cancel or retry"):
        if cancels := client.rng.random() < 0.7:
            await jobs.cancel(id := client.rng.choice([id, *(job.id for job in await jobs.list("running"))]))
        if id.startswith("job-") and (not cancels or client.rng.random() < 0.5):  # the others may have been undone
            client.stage.retried_jobs.add(id)
            await jobs.retry(id)


def some_pace(client: Client, brief_share: float) -> str:
    return "brief" if client.rng.random() < brief_share else "usual"


async def do_job(client: Client, pace: str) -> None:
    rng = client.rng
    seconds, writes = rng.choice(_PACES[pace][0]), rng.choice(_PACES[pace][1])
    try:
        await asyncio.sleep(seconds / (writes + 1))
        for _ in range(writes):
            await _write(client, (LeaseLost, Unavailable, OutcomeUnknown))
            await asyncio.sleep(seconds / (writes + 1))
    except asyncio.CancelledError:
        if client.stage.is_fault_phase and rng.random() < 0.5:  # like a thread, it cannot be stopped
            await asyncio.sleep(rng.choice((1, 15, 15)))
            await _write(client)
        raise
    if rng.random() < 0.05:
        raise ValueError(SECRET)


def definitions(client: Client, *, scheduled: bool = False) -> dict[str, JobDefinition]:
    running: set[str] = set()

    async def function(job: Any) -> None:
        if job.id in running:
            client.stage.fail("ran beside itself", f"a runner of {client.name} has two attempts at {job.id} under way")
        running.add(job.id)
        try:
            await do_job(client, job.args["pace"] if job.args else "usual")
        finally:
            running.discard(job.id)

    jobs = {name: JobDefinition(function=client.job(function), attempts=count) for name, count in ATTEMPTS.items()}
    jobs["minutely"] = JobDefinition(function=client.job(function), schedule="* * * * *" if scheduled else None)
    return jobs


async def work(client: Client) -> None:
    rng, control = client.rng, WorkControl()
    stopped_at: list[float] = []
    with suppress(Error):
        await submit(client)

    def stop() -> None:
        stopped_at.append(true_time())
        client.stage.note_trouble(client.name)
        control.stop()

    def note_end() -> None:
        """A stopped runner may take a new lease until it gives up, but its process's next runner is sound."""
        if stopped_at:
            client.stage.events.append(Troubled(began=stopped_at[0], at=true_time(), process=client.name))

    client.node.on_crash.append(note_end)  # which runs no `finally`
    running_loop().call_later(rng.uniform(3, 15), rng.choice((control.drain, control.drain, stop)))
    jobs = definitions(client, scheduled=client.stage.world.seed % 4 == 0)
    try:
        with client.operation("work"):
            if jobs["minutely"].schedule and not await client.node.db.schedules.list():
                await client.node.db.schedules.apply(jobs, names=["minutely"])
            await client.node.db.work(jobs, concurrency=rng.randint(1, 2), ttl=rng.choice(_TTLS_S), control=control)
    finally:
        if note_end in client.node.on_crash:
            client.node.on_crash.remove(note_end)
            note_end()


async def restart_own_job(client: Client) -> None:
    """The retry finds a free slot in the runner whose first attempt may not have stopped."""
    jobs, id, control = client.node.db.jobs, client.new_id(), WorkControl()
    client.stage.retried_jobs.add(id)

    async def restart() -> None:
        with suppress(Error), client.operation("cancel or retry"), client.node.db.unfenced():
            await jobs.submit("thrice", id, args={"pace": "long"})
            await asyncio.sleep(client.rng.uniform(0.5, 2))
            await jobs.cancel(id)
            await asyncio.sleep(client.rng.choice((0, 6, 6)))  # a callable is given 5 s to stop
            await jobs.retry(id)

    running_loop().call_later(12, control.drain)
    restarting = asyncio.create_task(restart())
    try:
        with client.operation("work"):
            await client.node.db.work(definitions(client), concurrency=3, ttl=4, control=control)
    finally:
        await restarting


ACTIVITIES: dict[str, Activity] = {
    "hold lock": hold_lock,
    "hold lock long": partial(hold_lock, least_writes=6),
    "hold both locks": hold_both_locks,
    "break a lock": break_lock,
    "impatient lock": impatient_lock,
    "list leases": list_leases,
    "submit": submit,
    "submit backlog": submit_backlog,
    "submit long job": submit_long_job,
    "submit with records": submit_with_records,
    "cancel or retry": cancel_or_retry,
    "restart own job": restart_own_job,
    "work": work,
}
