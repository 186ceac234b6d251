"""Seeing and steering the runners and their queues. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
from functools import partial
from typing import TYPE_CHECKING

from bucketlog.api.handles import Through, tracked
from bucketlog.api.ordering import ordered
from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.leases.fences import ambient_fences

if TYPE_CHECKING:
    from bucketlog.jobs.model import Queue, RunnerInfo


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
        from bucketlog.jobs.model import MAX_ID_BYTES, require_label
        from bucketlog.jobs.runner.roll_call import draining, to_drain

        checkout = self._database._checkout
        name = require_label(name, "runner's name", MAX_ID_BYTES)
        await checkout.settle_abandoned_writes()
        if runners := await checkout.read(lambda view: to_drain(view, name), 0):
            await checkout.commit(draining(runners, checkout.clock.latest()), ambient_fences(checkout))
        return runners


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
