"""The schedules that the store holds. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
import os
from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from bucketlog.api.handles import Through, tracked
from bucketlog.api.ordering import ordered
from bucketlog.api.writes import AsyncWrites
from bucketlog.errors import InvalidInput

if TYPE_CHECKING:
    from bucketlog.jobs.definitions import JobDefinition, JobFunction
    from bucketlog.jobs.schedules.removals import Agreed
    from bucketlog.jobs.schedules.schedule_changes import Schedule, ScheduleChange


class AsyncScheduleBook:
    """Each job name has at most one schedule, which every runner follows."""

    def __init__(self, database: AsyncWrites, opened_at: Path) -> None:
        self._database = database
        self._opened_at = opened_at

    async def list(self) -> builtins.list[Schedule]:
        """The schedules, in the order of their names."""
        from bucketlog.jobs.schedules.schedule_changes import Planner

        checkout = self._database._checkout
        return await checkout.read(lambda view: Planner(checkout.clock, view).listing(), self._database._max_staleness)

    @ordered
    async def apply(
        self,
        functions: Mapping[str, JobFunction | JobDefinition] | None = None,
        *,
        names: Iterable[str] | None = None,
        config: str | os.PathLike[str] | None = None,
        prune: bool = False,
        dry_run: bool = False,
        allow_removal: Agreed = False,
    ) -> builtins.list[ScheduleChange]:
        """Give the store the schedules that `work` would find with the same `functions` and `config`.

        One whose job they do not define is removed only if it is in `names`, or with `prune`. To remove any, or to
        let its runs overlap, needs `allow_removal`.
        """
        from bucketlog.jobs.definitions import find_definitions
        from bucketlog.jobs.model import require_label
        from bucketlog.jobs.schedules.schedule_changes import Planner, change

        checkout = self._database._checkout
        if isinstance(names, str):
            raise InvalidInput(f"`names` must be a list, such as [{names!r}].")
        chosen = None if names is None else [require_label(name, "job name") for name in names]
        jobs = find_definitions(checkout.folder.parent, self._opened_at, config, functions)
        applying = partial(Planner.applying, jobs=jobs, names=chosen, prune=prune)
        return await change(checkout, applying, "apply schedules", dry_run, allow_removal)

    @ordered
    async def pause(self, name: str, *, dry_run: bool = False) -> ScheduleChange | None:
        """Submit none of its slots until it is resumed. None if the store has no such schedule."""
        return await self._switch(name, "pause", "paused", dry_run)

    @ordered
    async def resume(self, name: str, *, dry_run: bool = False) -> ScheduleChange | None:
        """Go on from now, without the slots that passed meanwhile. None if the store has no such schedule."""
        return await self._switch(name, "resume", "active", dry_run)

    async def _switch(
        self, name: str, verb: str, state: Literal["paused", "active"], dry_run: bool
    ) -> ScheduleChange | None:
        from bucketlog.jobs.model import require_label
        from bucketlog.jobs.schedules.schedule_changes import change

        name = require_label(name, "job name")
        message = f"{verb} schedule {name}"
        changes = await change(self._database._checkout, lambda plan: plan.switching(name, state), message, dry_run)
        return next(iter(changes), None)


class ScheduleWrites(Through):
    apply = tracked(AsyncScheduleBook.apply)
    pause = tracked(AsyncScheduleBook.pause)
    resume = tracked(AsyncScheduleBook.resume)
