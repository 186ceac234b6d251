"""Jobs that wait for one another or for a limit, and operators who steer them."""

import asyncio
from typing import Any

from bucketlog.api.database import checkout_of
from bucketlog.errors import InvalidInput
from bucketlog.jobs import ledger, manage
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.model import WorkControl
from bucketlog_lab.checker.events import Terms
from bucketlog_lab.simulation import holding
from bucketlog_lab.simulation.client import SECRET, Activity, Client
from bucketlog_lab.simulation.loop import running_loop

QUEUE = "ci"
_LIMITS = {"shard": 2, "deploy": 1}


def definitions(client: Client) -> dict[str, JobDefinition]:
    async def step(job: Any) -> None:
        await holding.do_job(client, job.args["is_brief"])
        if job.args["fails"] and job.attempt == 1:
            raise ValueError(SECRET)

    def defined(**settings: Any) -> JobDefinition:
        return JobDefinition(function=client.job(step), queue=QUEUE, share_output=True, **settings)

    return {
        "step": defined(),
        "shard": defined(limit=_LIMITS["shard"], attempts=1),
        "deploy": defined(limit=_LIMITS["deploy"], limit_by="site"),
    }


async def submit_pipeline(client: Client) -> None:
    """Its jobs may also wait for those of earlier pipelines, whatever has become of them."""
    rng, known = client.rng, client.stage.pipeline_jobs
    prefix, jobs = client.new_id(), list[Any]()
    for number in range(rng.randint(1, 7)):
        id, name, site = f"{prefix}-{number}", rng.choice(("step", *_LIMITS)), rng.choice("ab")
        choices = [job["id"] for job in jobs] + known[-4:] * (rng.random() < 0.3)
        after, when = rng.sample(choices, min(len(choices), rng.choice((0, 0, 1, 2, 6)))), rng.choice(("done", "ended"))
        args = {"site": site, "is_brief": rng.random() < 0.7, "fails": rng.random() < 0.1}
        jobs.append(
            {"name": name, "id": id, "args": args, "after": after, "when": when, "delay": rng.choice((0,) * 7 + (3,))}
        )
        group = f"{name} {site}" if name == "deploy" else name
        client.record(Terms, job=id, after=after, when=when, queue=QUEUE, group=group, limit=_LIMITS.get(name, 0))
    with client.operation("submit"):
        await client.node.db.commit(submit=rng.sample(jobs, len(jobs)))
        known += [job["id"] for job in jobs]


async def work_on_pipelines(client: Client) -> None:
    rng, control = client.rng, WorkControl()
    running_loop().call_later(rng.uniform(3, 15), control.drain)
    with client.operation("work"):
        await client.node.db.work(
            definitions(client), queues=[QUEUE], concurrency=rng.randint(1, 3), ttl=3, control=control
        )


async def steer_jobs(client: Client) -> None:
    jobs, checkout, rng = client.node.db.jobs, checkout_of(client.node.db), client.rng
    id = rng.choice(client.stage.pipeline_jobs[-12:] or ["none"])

    def cancel_as_the_first_release(view: Any) -> Any:
        return (entry := ledger.load(view, id)) and manage.cancellation(entry, checkout.client.time())

    async def read_logs() -> None:
        try:
            async for _ in jobs.logs(id):
                pass
        except InvalidInput:
            pass  # it is unknown, or a recovery lost it

    with client.operation("steer jobs"):
        await rng.choice(
            (
                lambda: jobs.cancel(id),
                lambda: checkout.update(cancel_as_the_first_release),
                lambda: jobs.retry(id),
                lambda: jobs.retry_many(name=rng.choice(("step", *_LIMITS))),
                lambda: jobs.cancel_many("running", rng.choice(("step", *_LIMITS))),
                read_logs,
            )
        )()


async def steer_runners(client: Client) -> None:
    db, rng = client.node.db, client.rng
    with client.operation("steer runners"):
        if rng.random() < 0.7:
            await db.queues.pause(QUEUE)
            await asyncio.sleep(rng.uniform(0, 3))
            await db.queues.resume(QUEUE)
        elif runners := await db.runners.list():
            await db.runners.drain(rng.choice(runners).name)


ACTIVITIES: dict[str, Activity] = {
    "submit pipeline": submit_pipeline,
    "work on pipelines": work_on_pipelines,
    "steer jobs": steer_jobs,
    "steer runners": steer_runners,
}
