"""The runners of an ordinary hour: most are idle, and a few hold leases on jobs that take minutes."""

import asyncio
import contextlib
import math
import random
from typing import Any

from bucketlog import RunningJob, WorkControl
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.job_starts import Start

JOBS_A_RUNNER_S = 15_000 / 86_400 / 1400
MEDIAN_S, SIGMA = 180.0, 1.2  # lognormal: one job in 160 takes over an hour
MEAN_S = MEDIAN_S * math.exp(SIGMA**2 / 2)


def plan(seed: int, rate: float, seconds: float) -> list[tuple[float | None, float]]:
    """Each job's time of submission and its length. Those under way already have no time, and what is left of it."""
    rng, mu = random.Random(f"jobs/{seed}"), math.log(MEDIAN_S)
    under_way = round(rate * MEAN_S)
    # A job that is under way at a given moment is more likely to be a long one.
    jobs: list[tuple[float | None, float]] = [
        (None, rng.random() * rng.lognormvariate(mu + SIGMA**2, SIGMA)) for _ in range(under_way)
    ]
    moment = 0.0
    while rate and (moment := moment + rng.expovariate(rate)) < seconds:
        jobs.append((moment, rng.lognormvariate(mu, SIGMA)))
    return jobs


async def submit(actor: Actor, number: int, length_s: float) -> None:
    await actor.db.jobs.submit(f"build-{actor.run}", id=f"{actor.run}-{number}", args=length_s)


class Runner:
    def __init__(self, actor: Actor, name: str | None = None, slots: int = 1) -> None:
        self._actor = actor
        self._cut_short = asyncio.Event()
        self._control = WorkControl()
        functions = {name or f"build-{actor.run}": self._run}
        self._working = asyncio.create_task(actor.db.work(functions, concurrency=slots, control=self._control))

    async def finish(self) -> None:
        self._control.drain()
        self._cut_short.set()
        await self._working

    async def _run(self, job: RunningJob) -> dict[str, Any]:
        start = Start(job.id, job.generation, self._actor.index)
        self._actor.trace.notes.setdefault("starts", []).append(start)
        self._actor.trace.notes.setdefault("started_at", {})[job.id] = self._actor.now()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._cut_short.wait(), job.args)
        return {"put": start.result()}
