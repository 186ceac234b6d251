"""The log's position at a moment that has passed before the bucket could be asked."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from bucketlog.environment import Environment
from bucketlog.protocol.position import Position
from bucketlog.tasks import retrieve_failure


class Mark:
    """The first position that a read finds from now on. After a failure, whoever next needs it reads again."""

    def __init__(self, sync: Callable[[], Coroutine[Any, Any, Position]], env: Environment) -> None:
        self._sync = sync
        self._env, self._made_at = env, env.moment()
        self.delay_s = 0.0  # until it was placed. Others may have written meanwhile
        self._reading = self._read()

    @property
    def age_s(self) -> float:
        return self._env.age_s(self._made_at)

    @property
    def is_placed(self) -> bool:
        return self._reading.done() and not self._reading.cancelled() and not self._reading.exception()

    async def position(self) -> Position:
        if self._reading.done() and not self.is_placed:
            self._reading = self._read()
        return await asyncio.shield(self._reading)

    def _read(self) -> asyncio.Task[Position]:
        async def read() -> Position:
            position = await self._sync()
            self.delay_s = self.age_s
            return position

        (task := asyncio.create_task(read())).add_done_callback(retrieve_failure)
        return task
