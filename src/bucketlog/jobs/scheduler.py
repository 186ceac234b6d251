"""A runner's part in the schedules of the jobs that it defines. It submits the store's slots, never its file's."""

import asyncio
import math
from collections.abc import Mapping
from typing import Final

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.jobs import cron, ledger, marks, schedules, submissions
from bucketlog.jobs.board import Board
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import Stored
from bucketlog.jobs.marks import Mark
from bucketlog.jobs.schedules import Entry, Record, Standing, Terms
from bucketlog.local.copy import View
from bucketlog.log.checkout import Checkout
from bucketlog.log.remote import logger
from bucketlog.protocol import records
from bucketlog.protocol.proposals import Request

_BATCH_JOBS: Final = 2000
_BATCH_BYTES: Final = 8 << 20
_CLOCK_CHECK_S: Final = 1.0
_NAMES_IN_A_WARNING: Final = 5
_AT_ONCE: Final = -math.inf


class _Followed(Struct, gc=False):
    """One name that this runner defines, as the board last showed it."""

    own: Terms | None
    record_key: bytes
    mark_key: bytes
    entry: Entry
    stored: tuple[records.Entry | None, records.Entry | None] | None = None
    is_usable: bool = True  # this machine knows its time zone
    due_at: float = math.inf  # by the bucket's clock
    moved_after: float = -math.inf


class Scheduler:
    def __init__(self, checkout: Checkout, board: Board, definitions: Mapping[str, JobDefinition]) -> None:
        self._checkout = checkout
        self._clock = checkout.remote.clock
        self._board = board
        self._followed = [
            _Followed(Terms.of(job), schedules.record_key(name), schedules.mark_key(name), Entry(name, None, None, 0))
            for name, job in definitions.items()
        ]
        self._started_at = self._planned_at = checkout.env.now()
        self._due_at = math.inf
        self._due_marks: list[bytes] = []
        self._moved_after = -math.inf

    def next_turn(self, now: float) -> tuple[float, list[bytes]]:
        """When there is next something to submit or put right, by this process's clock, and for which marks."""
        if self._board.marks_changed:
            self._board.marks_changed = False
            self._plan(now)
        if self._moved_after > (latest := self._clock.proven_bounds()[1]):
            return self._planned_at, [each.mark_key for each in self._followed if each.moved_after > latest]
        if self._due_at == _AT_ONCE:
            return self._planned_at, self._due_marks
        return now + self._due_at - self._clock.present(), self._due_marks

    async def submit_slots(self) -> None:
        """Slots and marks move in one commit, so a runner that wakes late cannot submit a pruned slot again."""
        if not self._clock.is_settled:
            await asyncio.sleep(_CLOCK_CHECK_S)
            await self._checkout.sync()
        elif (request := await self._checkout.read(self._due_request, None)).writes.keys:
            await self._checkout.commit(request)

    def _due_request(self, view: View) -> Request:
        now, latest = self._clock.earliest(), self._clock.proven_bounds()[1]
        started_at = now - (self._checkout.env.now() - self._started_at)
        jobs: submissions.NewJobs = {}
        requests: list[Request] = []
        size = 0
        for each in self._followed:
            entry, is_due = each.entry, each.due_at <= now or each.moved_after > latest
            if not is_due or (record := entry.record or (Record(each.own) if each.own else None)) is None:
                continue
            standing, terms = entry.standing(view, record, now if entry.mark else started_at, latest), record.terms
            slots: list[int] = []
            if standing.mark.slot <= now:
                slots, mark = marks.advance(terms.schedule, terms.timezone, terms.missed, standing.mark, int(now))
                standing = Standing(standing.record, mark)
            for id in (cron.slot_id(entry.name, slot) for slot in slots):
                if not ledger.load(view, id):
                    jobs[id] = Stored(entry.name, round(now, 3), terms.args)
            requests.append(entry.saving(standing))
            size += len(terms.args) * (len(slots) + 1)
            if len(jobs) >= _BATCH_JOBS or size >= _BATCH_BYTES:
                break
        return schedules.together([*requests, submissions.adding(view, jobs)], "submit scheduled jobs")

    def _plan(self, now: float) -> None:
        stored_marks, differing = self._board.marks, []
        for each in self._followed:
            stored = stored_marks.get(each.record_key), stored_marks.get(each.mark_key)
            if stored != each.stored:
                is_new_record = each.stored is None or stored[0] != each.stored[0]
                _follow(each, stored, is_new_record)
                if is_new_record and _differs(each):
                    differing.append(each.entry.name)
        if differing:
            _warn_of(differing)
        due_at = min((each.due_at for each in self._followed), default=math.inf)
        if not due_at == self._due_at == _AT_ONCE:
            self._planned_at = now
        self._due_at = due_at
        self._due_marks = [each.mark_key for each in self._followed if each.due_at == due_at < math.inf]
        self._moved_after = max((each.moved_after for each in self._followed), default=-math.inf)


def _follow(each: _Followed, stored: tuple[records.Entry | None, records.Entry | None], is_new_record: bool) -> None:
    each.stored, each.entry = stored, (entry := Entry.of(each.entry.name, *stored))
    each.due_at, each.moved_after = math.inf, -math.inf
    if entry.record is None:
        each.due_at = _AT_ONCE if each.own else math.inf
        return
    if is_new_record:
        each.is_usable = _is_usable(entry.name, entry.record.terms)
    if entry.record.state == "active" and each.is_usable:
        if isinstance(entry.mark, Mark):
            each.due_at, each.moved_after = entry.mark.slot, Standing(entry.record, entry.mark).moved_after()
        else:
            each.due_at = _AT_ONCE


def _is_usable(name: str, terms: Terms) -> bool:
    try:
        cron.require_schedule(terms.schedule, terms.timezone)
    except InvalidInput as error:
        logger.warning("This runner leaves the schedule of %r to others: %s", name, error)
        return False
    return True


def _differs(each: _Followed) -> bool:
    if (record := each.entry.record) is None or record.state == "removed":
        return record is not None and each.own is not None
    return each.own is None or not each.own.is_same(record.terms)


def _warn_of(names: list[str]) -> None:
    shown, more = ", ".join(map(repr, names[:_NAMES_IN_A_WARNING])), len(names) - _NAMES_IN_A_WARNING
    logger.warning(
        "This runner's schedule for %s differs from the store's, so it follows the store's. "
        "`bucketlog schedule apply --dry-run` shows how, and `bucketlog schedule apply` changes the store's.",
        f"{shown} and {more:,} more" if more > 0 else shown,
    )
