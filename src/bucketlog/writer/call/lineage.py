"""Keeps a call in one lineage, however often its writes are sent, so that none of them passes a rewind or a recovery.

A write does not wait to read `head`: it goes out in the lineage that its checkout held when the call began. If the
store has another, the call decides once whether that was there before it. Any doubt counts against the call.
"""

import math
from contextlib import suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog.errors import Error, HistoryGone, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol import names
from bucketlog.protocol.head import HEADER_ROOM, HeadBytes
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.replica.log import Log
from bucketlog.replica.new_lineages import ROUNDING_S

_LONGEST_SWAP_S = 17 * 60.0  # from its round's date until its signature has surely expired


class CallLineage:
    """Made when a call begins, or `age_s` later. Any of the checkout's databases may settle it, on its own loop."""

    def __init__(self, client: BucketClient, local: LocalCopy, log: Log, age_s: float = 0.0) -> None:
        held = header.position if (header := log.replica.known.header) else None
        with suppress(Error, OSError):  # the call will meet it again, and repair the copy
            if (status := local.status()) and (held is None or status.position.round > held.round):
                held = status.position
        self._held = held.lineage if held else b""
        self._made_at, self._first_age_s = client.env.moment(), age_s
        self._dated_at = client.clock.time() if client.clock.is_settled else math.inf
        self._first_read = log.replica.requests.next_read()
        self._settled = b""

    def settle_as(self, id: bytes) -> bytes:
        self._settled = self._settled or id
        return self._settled

    def follow_rewind(self, old: bytes, new: bytes) -> None:
        """One that its own caller made first, and that it has waited for, has not overtaken it."""
        if (self._settled or self._held) == old:
            self._settled = new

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
                was_there = await _had_begun_by(self._called_at(client), first, head.index, client, log)
        except (TimeoutError, Unavailable):
            raise client.nothing_written() from None
        return self.settle_as(first if was_there else self._held)

    def _called_at(self, client: BucketClient) -> float:
        """By the bucket's clock, which dates lineages too. If that has leapt ahead since, by its earlier dates."""
        now = min(client.clock.time(), client.bucket.time() or math.inf)
        return min(self._dated_at, now - client.env.age_s(self._made_at)) - self._first_age_s


async def _had_begun_by(time: float, id: bytes, index: Index, client: BucketClient, log: Log) -> bool:
    """False unless the bucket's dates prove it."""
    started = next((lineage for lineage in index.lineages if lineage.id == id), None)
    if started is None or started.fork is None:
        return True
    if own := next((ref for ref in index.snapshots if ref.reset_commit == started.commit), None):
        if not own.time <= time <= own.time + _LONGEST_SWAP_S:
            return own.time < time
        with suppress(HistoryGone):
            return await _stored_by(own, client, log) <= time
        return False
    later = (ref for ref in index.snapshots if ref.position.commit >= started.commit)
    seen_at = (ref.position.time if ref.position.commit > started.commit else ref.time for ref in later)
    return next(seen_at, math.inf) + ROUNDING_S <= time


async def _stored_by(reset: SnapshotRef, client: BucketClient, log: Log) -> float:
    """A round is dated before it is sent. Only the next can tell of its delay, or for the newest, the bucket."""
    round, reply = reset.position.round + 1, await client.get_start(names.HEAD, HEADER_ROOM)
    with suppress(Error):
        if isinstance(reply, Fetched) and reply.modified and HeadBytes(reply.body).header.position.round == round:
            return int(reply.modified) + ROUNDING_S
    if log.replica.known.round <= round and (await log.whole_head()).position.round <= round:
        return log.replica.head_stored_at() + ROUNDING_S
    own, following = [frame async for frames in log.rounds(round - 1, round + 1) for frame in frames]
    stored_by = max(reset.time + ROUNDING_S, own.time + following.previous_delay_s)
    return min(stored_by, following.time + 2 * ROUNDING_S)  # the delay also holds any error of its builder's date
