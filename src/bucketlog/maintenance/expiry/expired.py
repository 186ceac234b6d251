"""Finds the records under one prefix that are past its `keep`.

A record's version is the commit that wrote it. By the dates, its age runs from the later of two then, the bucket's and
a machine's, to the earlier of two now.
"""

import asyncio
import math
import threading
from collections.abc import Iterator
from functools import partial
from typing import Final, Self

from bucketlog.checkout import Checkout
from bucketlog.history.dates import commit_surely_made_by
from bucketlog.local.view import LocalView
from bucketlog.local.workers import until
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.protocol.expiry import Rules, ranges_of, restored_since
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Expectation
from bucketlog.protocol.records import Changes
from bucketlog.snapshots.folding import in_thread

Batch = tuple[list[Expectation], bytes | None]  # with the key from which to go on, unless there is no more

_BATCH_BYTES: Final = 4 << 20  # of keys and values, all of which judging reads
_RECORDS_PER_LOOK: Final = 250_000  # after which it takes a new view, and so lets go of old files


async def wait_out_rounding(checkout: Checkout) -> None:
    """A new process knows the bucket's date up to a second late. After this, what was past its `keep` is seen to be."""
    await asyncio.sleep(checkout.clock.fine_time() - checkout.clock.time())


class Expired:
    """Those with versions up to `horizon`, less any that a rewind has put back since."""

    def __init__(self, checkout: Checkout, rules: Rules, prefix: str, horizon: int) -> None:
        self._checkout, self._prefix, self._horizon = checkout, prefix, horizon
        self._ranges = ranges_of(rules, prefix) if horizon else []

    @classmethod
    async def by(cls, checkout: Checkout, head: Head, rules: Rules, prefix: str, keep_s: float, by_dates: bool) -> Self:
        ages = Ages(checkout, head, by_dates=by_dates)
        counted = ages.counted_through(keep_s)
        dated = await commit_surely_made_by(checkout, head, ages.date - keep_s) if counted else 0
        return cls(checkout, rules, prefix, int(min(dated, counted)))

    async def count(self) -> int:
        found, start = await self.batch_from(b"")
        count = len(found)
        while start is not None:
            found, start = await self.batch_from(start)
            count += len(found)
        return count

    async def batch_from(self, start: bytes, most: float = math.inf) -> Batch:
        async def look() -> Batch:
            view = await self._checkout.read(lambda view: view, None)
            return await in_thread(self._checkout, partial(self._find, view, start, most))

        return await self._checkout.repairing(look)

    def _find(self, view: LocalView, start: bytes, most: float, stop: threading.Event) -> Batch:
        horizon, most = self._horizon, min(most, self._checkout.env.tuning.expiry_records)
        restored = restored_since(view, horizon, self._prefix)
        found: list[Expectation] = []
        size = passed = 0
        for batch in until(stop, self._stream(view, start)):
            if passed >= _RECORDS_PER_LOOK:
                return found, batch.keys[0]
            passed += len(batch.keys)
            if min(batch.versions) > horizon:
                continue
            for key, value, version in zip(batch.keys, batch.values, batch.versions, strict=True):
                if version <= horizon and not (restored and any(low <= version <= high for low, high in restored)):
                    if len(found) >= most or size >= _BATCH_BYTES:
                        return found, key
                    found.append((key, version))
                    size += len(key) + len(value or b"")
        return found, None

    def _stream(self, view: LocalView, start: bytes) -> Iterator[Changes]:
        for low, high in self._ranges:
            if max(start, low) < high:
                yield from view.stream(max(start, low), high)
