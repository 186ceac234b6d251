"""A name's one schedule as the store holds it, and the commits that start, change and stop it. No I/O."""

from collections.abc import Iterator
from itertools import chain
from typing import Final, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.timekeeping import MARGIN_S
from bucketlog.jobs import cron
from bucketlog.jobs.cron import Mark
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger, listing, submit
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.schedules import marks
from bucketlog.jobs.schedules.marks import SubmittedThrough
from bucketlog.local.view import LocalView
from bucketlog.protocol import records
from bucketlog.protocol.proposals import Request

# Among the marks, which every runner follows, under a byte that no name starts with.
_RECORDS: Final = keys.MARK + b"\x01"
_USUAL_ZONE_ERROR_S: Final = 3600  # between two releases of the zone data
_LARGEST_ZONE_ERROR_S: Final = 3 * 3600

ScheduleState = Literal["active", "paused", "removed"]


class ScheduleTerms(Struct, frozen=True, omit_defaults=True):
    """All that shapes the slots."""

    schedule: str
    timezone: str
    missed: str
    args: msgspec.Raw
    overlap: str = "allow"

    @classmethod
    def of(cls, job: JobDefinition) -> "ScheduleTerms | None":
        if job.schedule is None:
            return None
        return cls(job.schedule, cron.zone_name(job.timezone), job.missed, ledger.encode_args(job.args), job.overlap)

    @property
    def depends_on_zone_data(self) -> bool:
        return self.timezone != "UTC" and not cron.runs_every_hour(self.schedule)

    def has_times_of(self, other: "ScheduleTerms") -> bool:
        is_same_zone_and_policy = (self.timezone, self.missed) == (other.timezone, other.missed)
        return is_same_zone_and_policy and cron.fields(self.schedule) == cron.fields(other.schedule)

    def is_same(self, other: "ScheduleTerms") -> bool:
        is_same_args = submit.is_same_args(self.args, other.args)
        return is_same_args and self.overlap == other.overlap and self.has_times_of(other)


class ScheduleRecord(Struct, frozen=True, omit_defaults=True):
    """A removed one stays, so that bringing it back does not repeat its last slot."""

    terms: ScheduleTerms
    state: ScheduleState = "active"
    since: int = 0  # when it last started or changed
    first: int = 0  # its first slot after that
    last: Mark | None = None  # the last slot before that
    was_paused: bool = False  # when it was removed


class ScheduleProgress(Struct, frozen=True):
    """A schedule and how far it has got."""

    record: ScheduleRecord
    mark: Mark | None  # None while no slot is to come

    def last_run(self) -> Mark | None:
        if self.mark is None or not self._has_moved():
            return self.record.last
        return cron.before(self.record.terms.schedule, self.record.terms.timezone, self.mark)

    def moved_after(self) -> float:
        """Whoever set the mark thought that this time had passed. If it is still to come, their clock was wrong."""
        if not self._has_moved() or (run := self.last_run()) is None:
            return self.record.since - MARGIN_S
        return run.slot - (_LARGEST_ZONE_ERROR_S if self.record.terms.depends_on_zone_data else MARGIN_S)

    def stopped(self, state: ScheduleState) -> "ScheduleProgress":
        was_paused = self.record.state == "paused"
        return ScheduleProgress(replace(self.record, state=state, last=self.last_run(), was_paused=was_paused), None)

    def changed(self, terms: ScheduleTerms, now: float) -> "ScheduleProgress":
        record, last = self.record, self.last_run()
        if record.state == "active" and terms.has_times_of(record.terms):
            return ScheduleProgress(replace(record, terms=terms), self.mark)
        if last and terms.timezone != record.terms.timezone and cron.runs_all_day(terms.schedule):
            last = cron.mark_at(terms.timezone, last.slot)  # it has no run of the day that could be repeated
        if record.state == "paused" or record.was_paused:
            return ScheduleProgress(replace(record, terms=terms, state="paused", last=last, was_paused=False), None)
        return started(terms, now, last)

    def _has_moved(self) -> bool:
        return self.mark is not None and self.record.first < self.mark.slot


def started(terms: ScheduleTerms, now: float, last: Mark | None = None) -> ScheduleProgress:
    """It owes nothing for the time before `now`."""
    if last and last.slot > now + _LARGEST_ZONE_ERROR_S:
        last = None  # a wrong clock submitted it
    mark = cron.first_after(terms.schedule, terms.timezone, now, last)
    return ScheduleProgress(ScheduleRecord(terms, since=int(now), first=mark.slot if mark else 0, last=last), mark)


class ScheduleEntry(Struct, frozen=True):
    """One name at one position. The first release left marks with no record."""

    name: str
    record: ScheduleRecord | None = None
    mark: Mark | SubmittedThrough | None = None
    mark_version: int = 0  # every change writes the mark, so this stands for both

    @classmethod
    def of(cls, name: str, record: records.Entry | None, mark: records.Entry | None) -> "ScheduleEntry":
        return cls(name, ledger.decode(record[0], ScheduleRecord) if record else None).marked(mark)

    def marked(self, mark: records.Entry | None) -> "ScheduleEntry":
        return ScheduleEntry(self.name, self.record, marks.decode(mark[0]) if mark else None, mark[1] if mark else 0)

    def progress(self, view: LocalView, record: ScheduleRecord, now: float, latest: float) -> ScheduleProgress:
        """Where `record` stands, once a mark from the first release or from a wrong clock is put right.

        `latest` is the latest that it can be, by any clock that is not disproved.
        """
        if isinstance(self.mark, SubmittedThrough):
            progress = self._after_old_mark(view, record, self.mark.time, now)
        elif self.record is None:
            return started(record.terms, now)
        else:
            progress = ScheduleProgress(record, self.mark)
        return started(record.terms, now) if record.state == "active" and progress.moved_after() > latest else progress

    def saving(self, progress: ScheduleProgress) -> Request:
        changes: dict[bytes, bytes | None] = {mark_key(self.name): ledger.encode(progress.mark)}
        if progress.record is not self.record:
            changes[record_key(self.name)] = ledger.encode(progress.record)
        return Request(ledger.writes_of(changes), expect=[(mark_key(self.name), self.mark_version)])

    def _after_old_mark(self, view: LocalView, record: ScheduleRecord, through: int, now: float) -> ScheduleProgress:
        terms = record.terms
        slot = _newest_slot(view, self.name, through)
        if slot is not None and cron.next_slot(terms.schedule, terms.timezone, slot - 1) != slot:
            # It came from another file, which is as a change; or from other zone data, and stood for a slot near it.
            near = cron.mark_at(terms.timezone, slot + _USUAL_ZONE_ERROR_S * terms.depends_on_zone_data)
            return started(terms, now, near)
        following = cron.next_slot(terms.schedule, terms.timezone, through)
        return ScheduleProgress(record, cron.mark_at(terms.timezone, following))


def mark_key(name: str) -> bytes:
    return keys.MARK + name.encode()


def record_key(name: str) -> bytes:
    return _RECORDS + name.encode()


def load(view: LocalView, name: str) -> ScheduleEntry:
    return ScheduleEntry.of(name, view.get(record_key(name)), view.get(mark_key(name)))


def stored_names(view: LocalView) -> Iterator[str]:
    return (key.removeprefix(_RECORDS).decode() for key, _, _ in view.scan(_RECORDS, records.prefix_end(_RECORDS)))


def unapplied_names(view: LocalView) -> list[str]:
    """Those that the first release ran from its files, and that wait for `apply`."""
    rows = view.scan(mark_key(" "), records.prefix_end(keys.MARK))  # past the keys that hold no name's mark
    names = (key.removeprefix(keys.MARK).decode() for key, _, _ in rows)
    return [name for name in names if not view.get(record_key(name))]


def making_way(view: LocalView, name: str, slot: int, now: float) -> Request | None:
    """What keeps the earlier slots' code from running beside that one's. None if one is pending, or may be running."""
    edit, newest = HoldsEdit(view, now), _newest_slot(view, name, slot)
    for earlier in chain([newest], (cron.slot_of(name, id) for _, id in listing.live_keys(view, name, f"{name}@"))):
        if earlier is None or earlier > slot:
            continue
        job = edit.find(id := cron.slot_id(name, earlier))
        if view.get(keys.straggler_key(id)) or (job and not edit.rely_on_stop(id, job)):  # a mark can outlive its job
            return None
    return edit.request()


def _newest_slot(view: LocalView, name: str, through: int) -> int | None:
    start, end = (keys.JOB + cron.slot_id(name, time).encode() for time in (0, through + 1))
    ids = (key.removeprefix(keys.JOB).decode() for key, _, _ in view.scan(start, end, reverse=True))
    return next((slot for id in ids if (slot := cron.slot_of(name, id)) is not None), None)
