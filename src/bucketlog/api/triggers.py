"""The triggers that the store holds. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
from typing import TYPE_CHECKING

from bucketlog.api.writes import AsyncWrites

if TYPE_CHECKING:
    from bucketlog.jobs.triggers.backlog import Trigger


class AsyncTriggers:
    """Each starts a job when records change under its prefix. `apply` sets them."""

    def __init__(self, database: AsyncWrites) -> None:
        self._database = database

    async def list(self) -> builtins.list[Trigger]:
        """The triggers, in the order of their names."""
        from bucketlog.jobs.triggers.backlog import list_triggers

        return await list_triggers(self._database._checkout, self._database._max_staleness)
