"""Jobs that wait for their time: delayed ones, and a scheduled one whose times the machines disagree on."""

import asyncio
from typing import Any

from bucketlog.jobs.cron import slot_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.model import WorkControl
from bucketlog_lab.checker.events import Due, Scheduled
from bucketlog_lab.simulation.client import Activity, Client
from bucketlog_lab.simulation.environment import EPOCH_S
from bucketlog_lab.simulation.loop import running_loop, true_time

KEEP_SCHEDULE = "keep schedule"
SUBMIT_FOR_LATER = "submit for later"
_DATE_ERROR_S = 4.0  # a clock that is out by less is taken to agree
_NAME = "report"
_APPLIED, _ON_A_BRANCH = _SCHEDULES = "0-59/2 * * * *", "1-59/2 * * * *"
_PERIOD_S = 120.0


async def submit_for_later(client: Client) -> None:
    id, delay_s = client.new_id(), client.rng.uniform(5, 30)
    client.record(Due, job=id, at=true_time() + delay_s - _DATE_ERROR_S)
    with client.operation("submit"):
        await client.node.db.jobs.submit("thrice", id, delay=delay_s)


async def keep_schedule(client: Client) -> None:
    if (schedule := client.rng.choice(_SCHEDULES)) == _APPLIED:
        await _apply(client)
    await _serve(client, schedule, client.rng.uniform(30, 150))


async def audit(clients: list[Client]) -> None:
    """A runner with each definition is now up for two periods."""
    await clients[0].node.run(_apply(clients[0]))
    served_from = true_time()
    runners = zip(clients, _SCHEDULES, strict=False)
    await asyncio.gather(*(client.node.run(_serve(client, schedule, 2 * _PERIOD_S)) for client, schedule in runners))
    clients[0].record(Scheduled, name=_NAME, period_s=_PERIOD_S, began=0.0, served_from=served_from)


def definitions(client: Client, schedule: str | None = None) -> dict[str, JobDefinition]:
    async def report(job: Any) -> None:
        if (slot := slot_of(_NAME, job.id) or 0) % _PERIOD_S:
            client.stage.fail("schedule never applied", f"{job.id} is a slot of {_ON_A_BRANCH!r}")
        client.record(Due, job=job.id, at=slot - EPOCH_S - _DATE_ERROR_S)
        await asyncio.sleep(1)

    return {_NAME: JobDefinition(function=client.job(report), schedule=schedule)}


async def _apply(client: Client) -> None:
    with client.operation("apply"):
        await client.node.db.apply(definitions(client, _APPLIED))


async def _serve(client: Client, schedule: str, seconds: float) -> None:
    control = WorkControl()
    running_loop().call_later(seconds, control.drain)
    with client.operation("work"):
        await client.node.db.work(definitions(client, schedule), ttl=3, control=control)


ACTIVITIES: dict[str, Activity] = {KEEP_SCHEDULE: keep_schedule, SUBMIT_FOR_LATER: submit_for_later}
