"""One pass over a prefix, which deletes its expired records in ordinary commits.

Each commit expects the lineage, the rules and every version that it saw, so any number of sweeps may run at once, and
be paused for any time. The prefix's due time only spares them duplicate work.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict
from bucketlog.local.view import LocalView
from bucketlog.maintenance.expiry.due import CLAIM_S, interval_s
from bucketlog.maintenance.expiry.expired import Expired
from bucketlog.maintenance.snapshots import take_snapshot
from bucketlog.protocol.admission import admission_at
from bucketlog.protocol.expiry import DUE, EXPIRING, RULES_KEY, rules_in, timed_rules
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import Writes, version_of
from bucketlog.snapshots.reports import spell_span

_TAILS_BETWEEN_COMPACTIONS = 4


async def count_expired(checkout: Checkout, by_dates: bool = False) -> int:
    """What sweeps of every prefix would delete."""
    count, rules = 0, await checkout.read_as_is(rules_in)
    for prefix, keep_s in timed_rules(rules):
        count += await (await Expired.by(checkout, await checkout.head(), rules, prefix, keep_s, by_dates)).count()
    return count


class _TakenOver(Exception):
    """Another process is sweeping the prefix, or has just done so."""


class Sweep:
    """One that `takes_turns` is upkeep's. It keeps the due time, and gives way to any other that does."""

    def __init__(
        self, checkout: Checkout, prefix: str, fences: Sequence[Fence], *, takes_turns: bool, by_dates: bool = False
    ) -> None:
        self.deleted, self._by_dates = 0, by_dates
        self._checkout, self._prefix, self._fences, self._takes_turns = checkout, prefix, fences, takes_turns
        self._due: Expectation = DUE + prefix.encode(), 0
        self._claim_at = checkout.env.now() + 1  # most end sooner, and are spared that commit
        self._last_commit = self._compacted_at = 0

    async def run(self) -> None:
        key, _ = self._due
        self._due = key, await self._checkout.read(lambda view: version_of(view, key), None)
        with suppress(_TakenOver):
            while not await self._run_under_present_rules():
                pass

    async def _run_under_present_rules(self) -> bool:
        """False if they, or the lineage, have changed meanwhile."""
        checkout = self._checkout
        head, began_at = await checkout.head(), checkout.clock.time()
        rules, (_, version) = await checkout.read(lambda view: (rules_in(view), _terms(view)), None)
        if (keep_s := rules.get(self._prefix)) is None:
            return True
        expired = await Expired.by(checkout, head, rules, self._prefix, keep_s, self._by_dates)
        lineage = head.position.lineage
        message = f"{EXPIRING}{self._prefix[:200]!r}, which are kept for {spell_span(keep_s)}"
        start: bytes | None = b""
        self._last_commit, most = head.position.commit, math.inf
        while start is not None:
            if checkout.env.now() >= self._claim_at:
                await self._put_off(checkout.clock.time() + CLAIM_S)
                self._claim_at = checkout.env.now() + CLAIM_S / 2
            if self.deleted >= self._compacted_at + _TAILS_BETWEEN_COMPACTIONS * checkout.env.tuning.tail_changes:
                await self._compact()
            found, after = await expired.batch_from(start, most)
            found = await checkout.read(partial(_unfrozen, found), None)
            try:
                if found:
                    await self._commit(deleting(found, version, lineage, message), is_last=after is None)
                start, most, self.deleted = after, most * 2, self.deleted + len(found)
            except Conflict:
                if await checkout.read(_terms, 0) != (lineage, version):
                    return False
                most = max(1.0, len(found) / 4)  # or steady writes to old records could refuse every batch
        await self._put_off(began_at + interval_s(keep_s))
        return True

    async def _commit(self, request: Request, is_last: bool) -> None:
        """While others are writing, it leaves the log to them for most of the time."""
        env = self._checkout.env
        began_at, before = env.now(), self._last_commit
        self._last_commit = (await self._checkout.commit(request, self._fences)).commit
        if self._last_commit > before + 1 and not is_last:
            await asyncio.sleep(min((env.now() - began_at) * env.tuning.expiry_rest_factor, CLAIM_S / 4))
            await self._checkout.sync()  # or what they wrote meanwhile would refuse the next batch

    async def _compact(self) -> None:
        """Only a checkout that follows the log does it in the background, and a tail is held in memory."""
        checkout, self._compacted_at = self._checkout, self.deleted
        if not checkout.is_whole:  # it has no runs, and can only move to a newer snapshot
            with suppress(Conflict):
                await take_snapshot(checkout, as_base=False, fences=self._fences)
            await checkout.fetching.move_on_if_due()
        with checkout.noting_damage():
            await checkout.env.offload(checkout.local.compact)

    async def _put_off(self, time: float) -> None:
        if not self._takes_turns:
            return
        key, _ = self._due
        request = Request(Writes([key], [b"%.1f" % time]), [self._due], message="note when expiry is next due")
        try:
            self._due = key, (await self._checkout.commit(request, self._fences)).commit
        except Conflict:
            raise _TakenOver from None
        self._last_commit += 1


def deleting(found: list[Expectation], rules_version: int, lineage: bytes, message: str) -> Request:
    writes = Writes([key for key, _ in found], [None] * len(found))
    return Request(writes, [(RULES_KEY, rules_version), *found], message=message, lineage=lineage)


def _unfrozen(found: list[Expectation], view: LocalView) -> list[Expectation]:
    """The others wait for a later sweep. A freeze of this sweep's author stops it, and so leaves the work to others."""
    admission = admission_at(view, "", Request())
    return [it for it in found if not admission.admit(it[0], None)] if admission.fingerprint else found


def _terms(view: LocalView) -> tuple[bytes, int]:
    return view.position.lineage, version_of(view, RULES_KEY)
