"""Deletes ended jobs once they are past their `keep_days`, and what else the ledger no longer needs."""

import math
from collections.abc import Sequence
from itertools import chain, islice
from typing import Final

from msgspec import Struct

from bucketlog.bucket.timekeeping import MARGIN_S
from bucketlog.checkout import Checkout, Fence
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.jobs.ledger import keys, ledger, track_records
from bucketlog.jobs.ledger.holds import ties_of
from bucketlog.jobs.model import DEFAULT_KEEP_DAYS
from bucketlog.local.view import LocalView
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.waiting import must_download
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import prefix_end

_BATCH_JOBS: Final = 2000
_JOBS: Final = keys.JOB, prefix_end(keys.JOB)
_DEFAULT_KEEP_S: Final = DEFAULT_KEEP_DAYS * ledger.DAY_S


class _Expiry(Struct, gc=False):
    submitted_at: float
    keep_until: float = math.inf
    keep_days: float = DEFAULT_KEEP_DAYS

    def kept(self) -> tuple[float, float]:
        """For how long, and from what date. If that was before its submission, one of two clocks was wrong."""
        keep_s = self.keep_days * ledger.DAY_S
        if self.keep_until < self.submitted_at - MARGIN_S:
            return max(keep_s, _DEFAULT_KEEP_S), self.submitted_at
        return keep_s, self.keep_until - keep_s


async def is_late(checkout: Checkout, head: Head) -> bool:
    """Whether one of the ledger's first jobs is kept too long, for want of a machine that has counted its age."""

    def has_any(view: LocalView) -> bool:
        rows = islice(view.scan(*_JOBS), _BATCH_JOBS)
        return any(ages.is_held_back(*ledger.decode(job, _Expiry).kept(), version) for _, job, version in rows)

    ages = Ages(checkout, head)
    return ages.need_counting and not must_download(checkout, [_JOBS]) and await checkout.read_as_is(has_any)


async def prunable(checkout: Checkout, *, by_dates: bool = False) -> tuple[list[Expectation], bytes]:
    """The records to delete, and the lineage in which they are."""
    ages = Ages(checkout, head := await checkout.head(), by_dates=by_dates)

    def found(view: LocalView) -> list[Expectation]:
        return [*_expired(view, ages), *track_records.outdated(view, checkout.clock.time())]

    return await read_off_the_loop(checkout, found, None), head.position.lineage


async def prune(checkout: Checkout, found: list[Expectation], lineage: bytes, fences: Sequence[Fence] = ()) -> None:
    for start in range(0, len(found), _BATCH_JOBS):
        batch = found[start : start + _BATCH_JOBS]
        deletions = ledger.writes_of({key: None for key, _ in batch})
        await checkout.commit(Request(deletions, expect=batch, message="prune the job ledger", lineage=lineage), fences)


def _is_entangled(view: LocalView, id: str) -> bool:
    """What is left of it would be taken for part of the next job with its id."""
    return bool(view.get(keys.running_key(id)) or view.get(keys.unmet_key(id)) or any(ties_of(view, id)))


def _expired(view: LocalView, ages: Ages) -> list[Expectation]:
    rows = view.scan(*_JOBS)
    old = [
        (key, version) for key, value, version in rows if ages.is_over(*ledger.decode(value, _Expiry).kept(), version)
    ]
    ids = (key.removeprefix(keys.JOB).decode() for key, _ in old)
    in_line = {keys.waiting_id(key) for key, _, _ in view.scan(keys.LINES, prefix_end(keys.LINES))}
    found: list[Expectation] = []
    found += [job for job, id in zip(old, ids, strict=True) if not (id in in_line or _is_entangled(view, id))]
    gone = {key for key, _ in found}
    members = view.scan(keys.GROUPS, prefix_end(keys.GROUPS))  # a lost job is one to the last
    found += [(key, version) for key, _, version in members if keys.job_key(keys.waiting_id(key)) in gone]
    counts, *orders = (view.scan(it, prefix_end(it)) for it in (keys.PERMITS, keys.DRAINS, keys.RELOADS))
    found += [(key, version) for key, count, version in counts if count == b"0"]
    ordered = ((key, ledger.decode(at, float), version) for key, at, version in chain(*orders))
    return found + [(key, version) for key, at, version in ordered if ages.is_over(_DEFAULT_KEEP_S, at, version)]
