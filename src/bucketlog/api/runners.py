"""Seeing and steering the runners and their queues. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
from functools import partial
from typing import TYPE_CHECKING

from bucketlog.api.handles import Through, tracked
from bucketlog.api.ordering import ordered
from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.protocol.documents import require_message

if TYPE_CHECKING:
    from bucketlog.jobs.model import Aside, Queue, RunnerInfo
    from bucketlog.local.view import LocalView
    from bucketlog.protocol.proposals import Request


class AsyncRunners:
    """The store's runners, wherever they are."""

    def __init__(self, database: AsyncWrites) -> None:
        self._database = database

    async def list(self) -> builtins.list[RunnerInfo]:
        """Calls the roll, which takes a commit, a PUT from each runner, and up to five polls."""
        from bucketlog.jobs.runner.roll_call import call

        return await call(self._database._checkout)

    @ordered
    async def drain(self, name: str) -> builtins.list[str]:
        """Tell a runner to finish its jobs and exit, or with USER@HOST all of those there. Gives their names."""
        from bucketlog.jobs.ledger.keys import drain_key
        from bucketlog.jobs.runner.roll_call import ordering

        checkout = self._database._checkout
        if runners := await self._named(name):
            order = ordering(map(drain_key, runners), checkout.clock.latest(), "drain runners")
            await checkout.commit(order, ambient_fences(checkout))
        return runners

    @ordered
    async def reload(self, name: str | None = None) -> bool:
        """Tell every runner to read its bucketlog.toml again, or that runner or machine. False if none has the name."""
        from bucketlog.jobs.ledger.keys import reload_key
        from bucketlog.jobs.runner.roll_call import ordering

        checkout = self._database._checkout
        if name is not None and not await self._named(name):
            return False
        order = ordering([reload_key(name or "")], checkout.clock.latest(), "reload runners")
        await checkout.commit(order, ambient_fences(checkout))
        return True

    async def _named(self, name: str) -> builtins.list[str]:
        from bucketlog.jobs.model import require_runner
        from bucketlog.jobs.runner.roll_call import runners_named

        checkout, name = self._database._checkout, require_runner(name)
        await checkout.settle_abandoned_writes()
        return await checkout.read(lambda view: runners_named(view, name), 0)

    async def aside(self) -> builtins.list[Aside]:
        """The machines that are paused, or keep failing at some jobs and leave those to others. It only reads."""
        from bucketlog.jobs.ledger.queues import Survey

        checkout, max_staleness = self._database._checkout, self._database._max_staleness
        return await read_off_the_loop(
            checkout, lambda view: Survey(view, checkout.clock.time()).asides(), max_staleness
        )

    @ordered
    async def pause(self, name: str, message: str = "") -> bool:
        """No runner of that machine, or of that runner's, starts a job from now on. False if that changes nothing."""
        from bucketlog.jobs.ledger.queues import Halt, halting
        from bucketlog.jobs.model import require_runner
        from bucketlog.jobs.runner.roll_call import machine_named

        checkout, machine, why = self._database._checkout, machine_named(require_runner(name)), require_message(message)

        def plan(view: LocalView) -> Request | None:
            return halting(machine, Halt(checkout.env.author(), round(checkout.clock.job_time(), 3), why), view)

        return await checkout.update(plan, ambient_fences(checkout)) is not None

    @ordered
    async def resume(self, name: str) -> bool:
        """End the machine's pause, and forget its failures. False if it had neither."""
        from bucketlog.jobs.ledger.ledger import in_one_commit
        from bucketlog.jobs.ledger.queues import forgiving, halting
        from bucketlog.jobs.model import require_runner
        from bucketlog.jobs.runner.roll_call import machine_named

        checkout, machine = self._database._checkout, machine_named(require_runner(name))

        def plan(view: LocalView) -> Request | None:
            return in_one_commit([halting(machine, None, view), forgiving(machine, view)], f"resume runner {machine}")

        return await checkout.update(plan, ambient_fences(checkout)) is not None


class AsyncQueues:
    """The queues that have jobs or runners, or are paused."""

    def __init__(self, database: AsyncWrites) -> None:
        self._database = database

    async def list(self) -> builtins.list[Queue]:
        """The queues, in the order of their names."""
        from bucketlog.jobs.ledger.queues import Survey

        checkout, max_staleness = self._database._checkout, self._database._max_staleness
        return await read_off_the_loop(
            checkout, lambda view: Survey(view, checkout.clock.time()).queues(), max_staleness
        )

    async def pause(self, name: str) -> bool:
        """No job of the queue starts from now on, and those that are running go on. False if it was paused already."""
        return await self._set(name, is_paused=True)

    async def resume(self, name: str) -> bool:
        """False if it was not paused."""
        return await self._set(name, is_paused=False)

    @ordered
    async def _set(self, name: str, is_paused: bool) -> bool:
        from bucketlog.jobs.ledger.queues import pausing
        from bucketlog.jobs.model import require_label

        checkout, plan = self._database._checkout, partial(pausing, require_label(name, "queue"), is_paused)
        return await checkout.update(plan, ambient_fences(checkout)) is not None


class QueueWrites(Through):
    pause = tracked(AsyncQueues.pause)
    resume = tracked(AsyncQueues.resume)


class RunnerWrites(Through):
    drain = tracked(AsyncRunners.drain)
    reload = tracked(AsyncRunners.reload)
    pause = tracked(AsyncRunners.pause)
    resume = tracked(AsyncRunners.resume)
