"""Jobs that wait for one another or for a limit, and operators who steer them."""

import asyncio
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from bucketlog.api.database import checkout_of
from bucketlog.errors import InvalidInput
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import hooks, ledger, manage, routes
from bucketlog.jobs.model import WorkControl
from bucketlog_lab.checker.events import Terms
from bucketlog_lab.checker.pipelines import SET_HOOK
from bucketlog_lab.simulation import holding
from bucketlog_lab.simulation.client import SECRET, Activity, Client
from bucketlog_lab.simulation.loop import running_loop

QUEUE = "ci"
_LIMITS = {"shard": 2, "deploy": 1}
_IN_STEP = "in step"  # the pace of jobs that end at the same moment
_NAMES = "step", "build", *_LIMITS


def definitions(client: Client) -> dict[str, JobDefinition]:
    async def step(job: Any) -> None:
        if job.args["pace"] == _IN_STEP:
            await asyncio.sleep(2 - client.now() % 2)
        else:
            await holding.do_job(client, job.args["pace"])
        if job.args["fails"] and job.attempt == 1:
            raise ValueError(SECRET)

    async def notify(_: Any) -> None:
        pass

    def defined(**settings: Any) -> JobDefinition:
        return JobDefinition(function=client.job(step), queue=QUEUE, share_output=True, **settings)

    return {
        "step": defined(),
        "build": defined(attempts=1, on_failure="notify"),
        "shard": defined(limit=_LIMITS["shard"], attempts=1),
        "deploy": defined(limit=_LIMITS["deploy"], limit_by="site"),
        "notify": JobDefinition(function=client.job(notify), queue=QUEUE),
    }


async def submit_pipeline(client: Client) -> None:
    """Its jobs may also wait for those of earlier pipelines, whatever has become of them."""
    rng, known = client.rng, client.stage.pipeline_jobs
    prefix, jobs = client.new_id(), list[Any]()
    for number in range(rng.randint(1, 7)):
        id, name, site = f"{prefix}-{number}", rng.choice(_NAMES), rng.choice("ab")
        choices = [job["id"] for job in jobs] + known[-4:] * (rng.random() < 0.3)
        after, when = rng.sample(choices, min(len(choices), rng.choice((0, 0, 1, 2, 6)))), rng.choice(("done", "ended"))
        args = {"site": site, "pace": holding.some_pace(client, 0.7), "fails": rng.random() < 0.1}
        jobs.append(
            {"name": name, "id": id, "args": args, "after": after, "when": when, "delay": rng.choice((0,) * 7 + (3,))}
        )
    await _submit(client, jobs)


async def race_for_a_permit(client: Client) -> None:
    """Jobs end together, and each commit would admit another job under the same limit."""
    site, steps = client.new_id(), [_job(client, "step", _IN_STEP) for _ in range(3)]
    await _submit(client, steps + [_job(client, "deploy", "usual", after=step, site=site) for step in steps])
    await asyncio.sleep(3)


async def retry_a_dependency(client: Client) -> None:
    """It has ended, but the job that waited for it has not started yet."""
    first = _job(client, "step", "long")
    await _submit(client, [first, _job(client, "step", "brief", after=first) | {"delay": 3}])
    with client.operation("steer jobs"), suppress(InvalidInput):  # a recovery lost it
        await client.node.db.jobs.cancel(first["id"])
        await asyncio.sleep(client.rng.uniform(0, 2))
        await client.node.db.jobs.retry(first["id"])


async def await_a_long_job(client: Client) -> None:
    """If its runner is ousted, others act on its loss before that wakes: by a dependency, or by its permit."""
    first = _job(client, client.rng.choice(("build", "shard")), "long")
    await _submit(client, [first, _job(client, "step", "brief", after=first)][: 1 + (first["name"] == "build")])
    await asyncio.sleep(3)


async def submit_failing_job(client: Client) -> None:
    """Its traceback is output to share. Only this sets the hook, which keeps every lost build from coming back."""
    with client.operation("submit"):
        await checkout_of(client.node.db).update(_setting_hook, max_staleness_s=None)
    await _submit(client, [_job(client, "build", "brief", fails=True)])


def _job(client: Client, name: str, pace: str, after: Any = None, **args: Any) -> dict[str, Any]:
    args, awaited = {"site": "a", "pace": pace, "fails": False} | args, [after["id"]] if after else []
    return {"name": name, "id": client.new_id(), "args": args, "after": awaited, "when": "ended"}


async def _submit(client: Client, jobs: list[Any]) -> None:
    for job in jobs:
        name, terms = job["name"], {"job": job["id"], "after": job["after"], "when": job["when"]}
        group = f"{name} {job['args']['site']}" if name == "deploy" else name
        client.record(Terms, **terms, queue=QUEUE, group=group, limit=_LIMITS.get(name, 0))
    with client.operation("submit"):
        await client.node.db.commit(submit=client.rng.sample(jobs, len(jobs)))
        client.stage.pipeline_jobs += [job["id"] for job in jobs]


def _setting_hook(view: Any) -> Any:
    """Without `apply`, so that the limits are still the runners' to introduce."""
    request = routes.setting_label(view, hooks.hook_key("build"), "notify")
    return request and replace(request, message=f"{SET_HOOK}build")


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

    def cancel_as_a_rewind_does(view: Any) -> Any:
        return (entry := ledger.load(view, id)) and manage.cancellation(entry, checkout.clock.time())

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
                lambda: checkout.update(cancel_as_a_rewind_does),
                lambda: jobs.retry(id),
                lambda: jobs.retry_many(name=rng.choice(_NAMES)),
                lambda: jobs.cancel_many("running", rng.choice(_NAMES)),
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
    "race for a permit": race_for_a_permit,
    "retry a dependency": retry_a_dependency,
    "await a long job": await_a_long_job,
    "submit failing job": submit_failing_job,
    "work on pipelines": work_on_pipelines,
    "steer jobs": steer_jobs,
    "steer runners": steer_runners,
}
