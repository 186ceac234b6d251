"""The log's position at a moment that has passed before the bucket could be asked."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from bucketlog.protocol.position import Position


class Mark:
    """The first position that a read finds from now on. After a failure, whoever next needs it reads again."""

    def __init__(self, sync: Callable[[], Coroutine[Any, Any, Position]]) -> None:
        self._sync = sync
        self._failure: BaseException | None = None
        self._reading = self._read()

    @property
    def is_placed(self) -> bool:
        return self._reading.done() and not self._reading.cancelled() and not self._reading.exception()

    async def position(self) -> Position:
        if self._reading.done() and not self.is_placed:
            self._reading = self._read()
        return await asyncio.shield(self._reading)

    async def position_or_failure(self) -> Position:
        """A failure is raised once, even if a later read has worked: others may have written between the two."""
        try:
            if self._failure:
                raise self._failure
            return await self.position()
        except Exception:
            self._failure = None
            raise

    def _read(self) -> asyncio.Task[Position]:
        def note_failure(task: asyncio.Task[Position]) -> None:
            self._failure = (not task.cancelled() and task.exception()) or self._failure

        (task := asyncio.create_task(self._sync())).add_done_callback(note_failure)
        return task
