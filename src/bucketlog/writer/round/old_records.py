"""Fetches the records that a checkout on demand needs to judge proposals, while rounds go on without those."""

import asyncio
import math
from collections.abc import Collection
from itertools import islice
from typing import Final

from bucketlog.bucket.client import logger
from bucketlog.environment import Environment
from bucketlog.errors import DiskError, Error
from bucketlog.local.holding import Miss
from bucketlog.local.view import LocalView
from bucketlog.protocol.budget import Budget
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import WRITE_RULES_KEY, prefix_end
from bucketlog.replica.fetcher import Fetcher
from bucketlog.tasks import Children, Flag, Signal

_RETRY_S: Final = 1.0


class OldRecords:
    """It only saves time and spares others a wait. The judge itself gets a `Miss` for a record that is not held."""

    def __init__(self, env: Environment, fetcher: Fetcher, budget: Budget, progressed: Flag) -> None:
        self._env = env
        self._fetcher = fetcher
        self._most_reads = budget.write.reads + 1
        self._fetching: dict[object, float] = {}  # since when, oldest first
        self.fetched_at = -math.inf
        self._children = Children()
        self.fetched = Signal()
        self.fetched.relays.append(progressed)

    @property
    def fetching_since(self) -> float:
        return next(iter(self._fetching.values()), math.inf)

    def are_held(self, view: LocalView, request: Request, more_keys: Collection[bytes] = ()) -> bool:
        """If not, it starts to fetch them."""
        if request.fences and view.get(WRITE_RULES_KEY):
            from bucketlog.protocol.admission import records_needed

            more_keys = [*more_keys, *records_needed(view, request)]
        keys = sorted(request.reads().union(more_keys))
        ranges: list[tuple[bytes, bytes, float]] = [
            (check.start, check.end, check.count + 1) for check in request.ranges
        ]
        ranges += [(prefix, prefix_end(prefix), self._most_reads) for prefix in request.prefixes]
        try:
            view.get_many(keys)
            for start, end, count in ranges:
                list(islice(view.scan(start, end), max(0, int(min(count, self._most_reads)))))
        except Miss as miss:
            self.fetch(miss)
            return False
        return True

    def fetch(self, miss: Miss) -> None:
        if (which := (miss.what, *miss.need.sorted_keys[:1])) not in self._fetching:
            self._fetching[which] = self._env.now()
            self._children.start(self._fetch(miss, which))

    async def _fetch(self, miss: Miss, which: object) -> None:
        try:
            await self._fetcher.fetch(miss)
            self.fetched_at = self._env.now()
        except Error as error:
            (logger.warning if isinstance(error, DiskError) else logger.debug)("cannot judge a write yet: %s", error)
            await asyncio.sleep(_RETRY_S)
        finally:
            del self._fetching[which]
            self.fetched.notify()

    async def close(self) -> None:
        await self._children.close()
