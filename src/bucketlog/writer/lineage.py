"""Keeps a call in one lineage, however often its writes are sent, so that none of them passes a rewind or a recovery.

A write does not wait to read `head`: it goes out in the lineage that its checkout held when the call began. If the
store has another, the call decides once whether that was there before it.
"""

import math
from contextlib import suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Error, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.index import Index
from bucketlog.replica.log import Log

_DATE_ERROR_S = 2.0  # the bucket rounds its dates, and they take time to arrive


class CallLineage:
    """Made when a call begins, or `age_s` later. Any of the checkout's databases may settle it, on its own loop."""

    def __init__(self, client: BucketClient, local: LocalCopy, log: Log, age_s: float = 0.0) -> None:
        seen = [header.position] if (header := log.replica.known.header) else []
        with suppress(Error, OSError):  # the call will meet it again, and repair the copy
            seen += [status.position] if (status := local.status()) else []
        self._held = max(seen, key=lambda at: at.round).lineage if seen else b""
        self._made_at, self._first_age_s = client.env.moment(), age_s
        self._first_read = log.replica.requests.next_read()
        self._settled = b""

    def settle_as(self, id: bytes) -> bytes:
        self._settled = self._settled or id
        return self._settled

    async def to_send_in(self, client: BucketClient, log: Log, timeout_s: float) -> bytes:
        """It makes no request unless the store is known to have left the lineage that was held."""
        if self._held and not self._settled and self._first_read.lineage in (b"", self._held):
            return self._held
        return await self.settle(client, log, timeout_s)

    async def settle(self, client: BucketClient, log: Log, timeout_s: float) -> bytes:
        """The first that the call reads, unless that is dated after the call began, as it can be after an outage."""
        if self._settled or (self._held and self._first_read.lineage == self._held):
            return self.settle_as(self._held)
        try:
            async with client.env.timeout(timeout_s, unless=client.headway().was_made):
                found = self._first_read.lineage or await log.current_lineage()
                if (first := self._first_read.lineage or found) == self._held or not self._held:
                    return self.settle_as(first)
                head = log.replica.known.head
                if head is None or head.position.lineage != first:
                    head = await log.index_of_head()
        except (TimeoutError, Unavailable):
            raise client.nothing_written() from None
        now, _ = client.clock.widest_bounds()  # the earliest, since a date that is ahead would let the call pass
        called_by = now + _DATE_ERROR_S - client.env.age_s(self._made_at) - self._first_age_s
        return self.settle_as(self._held if _prepared_at(head.index, first) > called_by else first)


def _prepared_at(index: Index, id: bytes) -> float:
    """When the lineage began, by the bucket's clock. Once its own snapshot is collected, the latest that can be."""
    started = next((lineage for lineage in index.lineages if lineage.id == id), None)
    if started is None or started.fork is None:
        return 0.0
    if own := next((ref for ref in index.snapshots if ref.reset_commit == started.commit), None):
        return own.time
    return next((ref.position.time for ref in index.snapshots if ref.position.commit >= started.commit), math.inf)
