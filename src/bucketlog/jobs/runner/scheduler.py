"""A runner's part in the schedules of the jobs that it defines. It submits the store's slots, never its file's."""

import asyncio
import math
from collections.abc import Callable, Mapping
from itertools import compress
from typing import Final

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput
from bucketlog.jobs import cron
from bucketlog.jobs.cron import Mark
from bucketlog.jobs.definitions import JobDefinition, difference_warning
from bucketlog.jobs.ledger import ledger, submit
from bucketlog.jobs.ledger.ledger import JobRecord
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.jobs.schedules import schedules
from bucketlog.jobs.schedules.schedules import ScheduleEntry, ScheduleProgress, ScheduleTerms
from bucketlog.local.view import LocalView
from bucketlog.protocol import records
from bucketlog.protocol.proposals import Request

_BATCH_JOBS: Final = 2000
_BATCH_BYTES: Final = 8 << 20
_CLOCK_CHECK_S: Final = 1.0
_AT_ONCE: Final = -math.inf
_UNREAD: Final = b"", -1


class _Followed(Struct, eq=False, gc=False):
    """One name that this runner defines, with its record as the board last showed it."""

    own: ScheduleTerms | None
    entry: ScheduleEntry  # without its mark
    is_usable: bool = True  # this machine knows its time zone

    def rhythm(self) -> object:
        """Names with equal rhythms and equal marks have the same `times`."""
        if (record := self.entry.record) is None:
            return None
        terms = record.terms
        return terms.schedule, terms.timezone, record.state, record.since, record.first, record.last

    def times(self, stored_mark: records.Entry | None) -> tuple[float, float]:
        """When it is due, by the bucket's clock, and its `ScheduleProgress.moved_after`."""
        record, mark = self.entry.record, self.entry.marked(stored_mark).mark
        if record is None or mark is None or not self.is_usable:
            return math.inf, -math.inf
        if not isinstance(mark, Mark):
            return _AT_ONCE, -math.inf
        return mark.slot, ScheduleProgress(record, mark).moved_after()

    def differs(self) -> bool:
        if (record := self.entry.record) is None or record.state == "removed":
            return self.own is not None
        return self.own is None or not self.own.is_same(record.terms)


_Marked = tuple[_Followed, records.Entry | None]  # the first name with some rhythm, and a mark


class Scheduler:
    """Says when this runner's schedules next fall due, and submits their slots."""

    def __init__(
        self, checkout: Checkout, board: Board, definitions: Mapping[str, JobDefinition], reporter: Reporter
    ) -> None:
        self._checkout = checkout
        self._clock = checkout.clock
        self._board = board
        self._reporter = reporter
        self._followed = [_Followed(ScheduleTerms.of(job), ScheduleEntry(name)) for name, job in definitions.items()]
        # Midnight moves every mark at once, so these are lists beside `_followed` that need few Python steps.
        self._record_keys = list(map(schedules.record_key, definitions))
        self._mark_keys = list(map(schedules.mark_key, definitions))
        self._records: list[records.Entry | None] = [_UNREAD] * len(definitions)
        self._firsts = self._firsts_by_rhythm()
        self._marked: list[_Marked] = []
        self._times: dict[_Marked, tuple[float, float]] = {}
        self._planned_at = checkout.env.now()
        self._due_at = math.inf
        self._due_marks: list[bytes] = []
        self._moved_after = -math.inf

    def next_turn(self, now: float) -> tuple[float, list[bytes]]:
        """When there is next something to submit or put right, by this process's clock, and for which marks."""
        if self._board.marks_changed:
            self._board.marks_changed = False
            self._plan(now)
        if self._moved_after > (latest := self._clock.proven_bounds()[1]):
            return self._planned_at, self._marks_where(lambda _, moved_after: moved_after > latest)
        if self._due_at == _AT_ONCE:
            return self._planned_at, self._due_marks
        time = self._clock.due_time() if self._clock.is_settled else self._clock.present()
        return now + self._due_at - time, self._due_marks

    async def submit_slots(self) -> None:
        """Slots and marks move in one commit, so a runner that wakes late cannot submit a pruned slot again."""
        if not self._clock.is_settled:
            await asyncio.sleep(_CLOCK_CHECK_S)
            await self._checkout.sync()
        elif (request := await self._checkout.read(self._due_request, None)).writes.keys:
            await self._checkout.commit(request)

    def _due_request(self, view: LocalView) -> Request:
        now, latest, due_time = self._clock.earliest(), self._clock.proven_bounds()[1], self._clock.due_time()
        submitted_at = round(self._clock.job_time() if self._clock.is_proven else due_time, 3)
        jobs: submit.NewJobs = {}
        requests: list[Request] = []
        size = 0
        firsts = ((each.entry.name, self._times[it][0]) for each, it in zip(self._followed, self._marked, strict=True))
        ledger.fetch_together(view, (cron.slot_id(name, int(at)) for name, at in firsts if 0 < at <= due_time))
        for each, marked in zip(self._followed, self._marked, strict=True):
            entry, (due_at, moved_after) = each.entry.marked(marked[1]), self._times[marked]
            if (record := entry.record) is None or not (due_at <= due_time or moved_after > latest):
                continue
            progress, terms = entry.progress(view, record, now, latest), record.terms
            slots: list[int] = []
            if progress.mark and progress.mark.slot <= due_time:
                slots, mark = cron.advance(terms.schedule, terms.timezone, terms.missed, progress.mark, int(due_time))
                progress = ScheduleProgress(progress.record, mark)
            if slots and terms.overlap == "skip":
                way = schedules.making_way(view, entry.name, slots[-1], latest)
                slots = slots[-1:] if way else []
                requests += [way] if way else []
            for id in (cron.slot_id(entry.name, slot) for slot in slots):
                if not ledger.load(view, id):
                    jobs[id] = JobRecord(entry.name, submitted_at, terms.args)
            requests.append(entry.saving(progress))
            size += len(terms.args) * (len(slots) + 1)
            if len(jobs) >= _BATCH_JOBS or size >= _BATCH_BYTES:
                break
        return ledger.joined(Request(message="submit scheduled jobs"), *requests, submit.adding(view, jobs, latest))

    def _plan(self, now: float) -> None:
        if (stored := list(map(self._board.marks.get, self._record_keys))) != self._records:
            self._read_records(stored)
        self._marked = list(zip(self._firsts, map(self._board.marks.get, self._mark_keys), strict=True))
        self._times = {each: self._times.get(each) or each[0].times(each[1]) for each in dict.fromkeys(self._marked)}
        first_at = min(due_at for due_at, _ in self._times.values())
        if not first_at == self._due_at == _AT_ONCE:
            self._planned_at = now
        self._due_at = first_at
        self._due_marks = self._marks_where(lambda due_at, _: due_at == first_at < math.inf)
        self._moved_after = max(moved_after for _, moved_after in self._times.values())

    def _marks_where(self, is_wanted: Callable[[float, float], bool]) -> list[bytes]:
        wanted = {marked for marked, times in self._times.items() if is_wanted(*times)}
        return list(compress(self._mark_keys, map(wanted.__contains__, self._marked)))

    def _read_records(self, stored: list[records.Entry | None]) -> None:
        differing = []
        for each, record, before in zip(self._followed, stored, self._records, strict=True):
            if record != before:
                each.entry = ScheduleEntry.of(each.entry.name, record, None)
                each.is_usable = self._is_usable(each.entry)
                if each.differs():
                    differing.append(each.entry.name)
        self._records, self._firsts, self._times = stored, self._firsts_by_rhythm(), {}
        if differing:
            self._reporter.warn(difference_warning("schedule", differing))

    def _firsts_by_rhythm(self) -> list[_Followed]:
        firsts: dict[object, _Followed] = {}
        return [firsts.setdefault(each.rhythm(), each) for each in self._followed]

    def _is_usable(self, entry: ScheduleEntry) -> bool:
        try:
            if entry.record:
                cron.require_schedule(entry.record.terms.schedule, entry.record.terms.timezone)
        except InvalidInput as error:
            self._reporter.warn(f"This runner leaves the schedule of {entry.name!r} to others: {error}")
            return False
        return True
