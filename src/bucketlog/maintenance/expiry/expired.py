"""Finds the records under one prefix that are past its `keep`.

A record's version is the commit that wrote it. Its age counts from the later of two clocks then, the bucket's and a
machine's, to the earlier of two now. So no record looks old unless both clocks were wrong at one moment.
"""

import asyncio
import math
import threading
from collections.abc import Iterator
from functools import partial
from typing import Final, Self

from bucketlog.bucket.timekeeping import PROOF_S
from bucketlog.checkout import Checkout
from bucketlog.history.dates import commit_surely_made_by
from bucketlog.local.view import LocalView
from bucketlog.local.workers import until
from bucketlog.maintenance.retention import latest_believable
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


def _date_before_leaps(checkout: Checkout, within_s: float) -> float:
    """What this machine's would be, but for leaps that this checkout has seen in so many seconds or the last hour."""
    now, status = checkout.env.now(), checkout.local.status()
    recent = [leap.before for leap in (status.leaps if status else ()) if leap.seen_at > now - min(within_s, PROOF_S)]
    return min((before.wall + now - before.uptime for before in recent), default=math.inf)


class Expired:
    """Those with versions up to `horizon`, less any that a rewind has put back since."""

    def __init__(self, checkout: Checkout, rules: Rules, prefix: str, horizon: int, is_held_back: bool = False) -> None:
        self.is_held_back = is_held_back  # by the dates, later versions have expired too
        self._checkout, self._prefix, self._horizon = checkout, prefix, horizon
        self._ranges = ranges_of(rules, prefix) if horizon else []

    @classmethod
    async def by(cls, checkout: Checkout, head: Head, rules: Rules, prefix: str, keep_s: float) -> Self:
        now, _ = checkout.clock.widest_bounds()
        return cls(checkout, rules, prefix, await commit_surely_made_by(checkout, head, now - keep_s))

    @classmethod
    async def surely(cls, checkout: Checkout, head: Head, rules: Rules, prefix: str, keep_s: float) -> Self:
        """Those that may be deleted: without any that are old only if a silence in the log was no leap of the dates."""
        dated = await cls.by(checkout, head, rules, prefix, keep_s)
        (now, _), believable = checkout.clock.widest_bounds(), latest_believable(head, checkout.clock)
        made_by = partial(commit_surely_made_by, checkout, head)
        if now <= believable or dated._horizon > await made_by(now - PROOF_S):  # made since the silence
            believable = now
        believable = min(believable, now - checkout.clock.leap_s(within_s=keep_s), _date_before_leaps(checkout, keep_s))
        if believable == now:
            return dated
        horizon = await made_by(believable - keep_s)
        return cls(checkout, rules, prefix, horizon, is_held_back=horizon < dated._horizon)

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
