"""An open checkout, in its async and its blocking form."""

from contextlib import AsyncExitStack
from typing import Self

from bucketlog.api.history import AsyncHistory, History
from bucketlog.api.jobs import AsyncJobs, Jobs
from bucketlog.api.leases import AsyncLeases, Leases
from bucketlog.api.reads import AsyncReads, Reads
from bucketlog.api.schedules import AsyncSchedules, Schedules
from bucketlog.api.status import AsyncHealth, Health
from bucketlog.api.transfer import AsyncTransfer, Transfer
from bucketlog.api.upkeep import AsyncUpkeep, Upkeep
from bucketlog.api.writes import AsyncWrites, Writes


class AsyncDatabase(
    AsyncJobs,
    AsyncSchedules,
    AsyncLeases,
    AsyncReads,
    AsyncWrites,
    AsyncHistory,
    AsyncTransfer,
    AsyncUpkeep,
    AsyncHealth,
):
    """Use it from the event loop that opened it."""

    async def close(self) -> None:
        if checkout := self._open_checkout:
            self._open_checkout = None
            async with AsyncExitStack() as closing:
                closing.push_async_callback(checkout.bucket.close)
                closing.push_async_callback(checkout.close)
                await self._finish_upkeep(checkout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Database(Jobs, Schedules, Leases, Reads, Writes, History, Transfer, Upkeep, Health):
    """Any number of threads may share it."""

    _inner: AsyncDatabase

    def close(self) -> None:
        self._thread.close(self._inner.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
