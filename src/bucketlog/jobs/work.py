"""Checks the options of `work`, and puts a runner together."""

import asyncio
import os
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Final

from bucketlog.checkout import CLOSED, Checkout, LocalView
from bucketlog.errors import Error, InvalidInput
from bucketlog.jobs import keys, ledger, output
from bucketlog.jobs.attempt import Attempts
from bucketlog.jobs.capabilities import Capabilities
from bucketlog.jobs.control import WorkControl
from bucketlog.jobs.definitions import CONFIG_NAME, JobDefinition, JobFunction, gather_definitions
from bucketlog.jobs.execution import Executor
from bucketlog.jobs.model import DEFAULT_QUEUE, WorkEvent, WorkReport, require_label, require_number
from bucketlog.jobs.readiness import Readiness
from bucketlog.jobs.reporter import Reporter
from bucketlog.jobs.runner import Runner
from bucketlog.leases.grants import DEFAULT_TTL_S, JOB_LEASES, Grant, require_ttl
from bucketlog.leases.sweeper import Sweeper
from bucketlog.protocol.proposals import Request
from bucketlog.tasks import stop

MAX_CONCURRENCY: Final = 1000


async def work(
    checkout: Checkout,
    functions: Mapping[str, JobFunction | JobDefinition],
    *,
    async_in_threads: bool,
    concurrency: int = 1,
    ttl: float = DEFAULT_TTL_S,
    until_idle: bool = False,
    queues: Iterable[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    control: WorkControl | None = None,
    on_event: Callable[[WorkEvent], object] | None = None,
) -> WorkReport:
    require_number(concurrency, "concurrency", 1, MAX_CONCURRENCY, whole=True)
    path = checkout.folder.parent / CONFIG_NAME if config is None else Path(config).absolute()
    definitions = gather_definitions(path, functions, must_exist=config is not None)
    if isinstance(queues, str):
        raise InvalidInput(f"`queues` must be a list, such as [{queues!r}].")
    served = sorted({require_label(queue, "queue") for queue in queues or [DEFAULT_QUEUE]})
    skills = Capabilities({name: definitions[name].queue for name in sorted(definitions)}, served)
    control = control or WorkControl()

    name = f"{checkout.env.author()}/{checkout.env.random.randbytes(4).hex()}"
    executor = Executor(checkout, async_in_threads)
    reporter = Reporter(checkout, on_event, calls_on_loop=not async_in_threads)
    readiness = Readiness(checkout, definitions, skills, reporter)
    attempts = Attempts(checkout, name, definitions, readiness, require_ttl(ttl), executor, control, reporter)
    seats = [keys.seat_key(name, number) for number in range(concurrency)]

    def on_expiry(view: LocalView, grant: Grant) -> Request | None:
        if not grant.name.startswith(JOB_LEASES):
            return None
        return ledger.taking_back(
            ledger.load(view, grant.name.removeprefix(JOB_LEASES)), checkout.client.clock.latest()
        )

    await checkout.sync()
    checkout.follow()
    runner = Runner(checkout, definitions, readiness, seats, attempts, control, reporter)
    sweeping = checkout.in_background(Sweeper(checkout, on_expiry, runner.sees_running_jobs).run())
    tidying = checkout.in_background(output.keep_deleting_local(checkout))
    running = checkout.in_background(runner.run(until_idle))
    try:
        await asyncio.wait([running])
        if running.cancelled():
            raise Error(CLOSED)
        running.result()
    finally:
        await stop(running, sweeping, tidying)
        attempts.close()
    return await reporter.finish()
