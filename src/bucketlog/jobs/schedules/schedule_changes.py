"""Listing, applying, pausing and resuming schedules."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Literal

from msgspec import Struct

from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput
from bucketlog.jobs import cron
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import ledger, submit
from bucketlog.jobs.schedules import schedules
from bucketlog.jobs.schedules.marks import SubmittedThrough
from bucketlog.jobs.schedules.removals import Agreed, require_agreed
from bucketlog.jobs.schedules.schedules import ScheduleEntry, ScheduleProgress, ScheduleRecord, ScheduleTerms
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.proposals import Request

Action = Literal["added", "changed", "removed", "paused", "resumed", "unchanged", "kept"]


class Schedule(Struct, frozen=True):
    """A name's schedule, as the store holds it."""

    name: str
    schedule: str
    timezone: str
    missed: str
    args: Any
    state: Literal["active", "paused"]
    next_at: float | None  # its next slot, which is in the past if no runner has submitted it; None while paused
    overlap: str = "allow"


class ScheduleChange(Struct, frozen=True):
    """What a call did to one name, or would do. "kept" is for a schedule whose job the definitions lack."""

    name: str
    action: Action
    before: Schedule | None
    after: Schedule | None


class Step(Struct, frozen=True):
    entry: ScheduleEntry
    action: Action
    before: ScheduleProgress | None
    after: ScheduleProgress | None

    def saving(self) -> Request:
        return self.entry.saving(self.after) if self.after and self.after is not self.before else Request()

    def shown(self) -> ScheduleChange:
        name = self.entry.name
        return ScheduleChange(name, self.action, _show(name, self.before), _show(name, self.after))


class Planner:
    """Works out changes at one position of the log."""

    def __init__(self, clock: Timekeeper, view: LocalView) -> None:
        self._view = view
        self._now, self._latest = clock.job_time(), clock.proven_bounds()[1]

    def listing(self) -> list[Schedule]:
        entries = (schedules.load(self._view, name) for name in schedules.stored_names(self._view))
        return [shown for entry in entries if (shown := _show(entry.name, self._as_stored(entry)))]

    def applying(self, jobs: Mapping[str, JobDefinition], names: Sequence[str] | None, prune: bool) -> list[Step]:
        steps = []
        for name in sorted({*jobs, *schedules.stored_names(self._view)} if names is None else set(names)):
            entry = schedules.load(self._view, name)
            if name not in jobs and entry.record is None:
                raise InvalidInput(f"No job is named {name!r}, and the store has no schedule of that name.")
            if name in jobs and (terms := ScheduleTerms.of(jobs[name])):
                steps.append(self._setting(entry, terms))
            elif (before := self._progress(entry)) and before.record.state != "removed":
                if name in jobs or prune or names is not None:
                    steps.append(Step(entry, "removed", before, before.stopped("removed")))
                else:
                    steps.append(Step(entry, "kept", before, before))
        return steps

    def switching(self, name: str, state: Literal["active", "paused"]) -> list[Step]:
        entry = schedules.load(self._view, name)
        if (before := self._progress(entry)) is None or before.record.state == "removed":
            return []
        if before.record.state == state:
            return [Step(entry, "unchanged", before, before)]
        if state == "paused":
            return [Step(entry, "paused", before, before.stopped("paused"))]
        return [Step(entry, "resumed", before, schedules.started(before.record.terms, self._now, before.last_run()))]

    def _setting(self, entry: ScheduleEntry, terms: ScheduleTerms) -> Step:
        if (before := self._progress(entry)) is None:
            first = entry.progress(self._view, ScheduleRecord(terms), self._now, self._latest)
            return Step(entry, "added", None, first)
        if before.record.state == "removed":
            return Step(entry, "added", before, before.changed(terms, self._now))
        if terms.is_same(before.record.terms):
            return Step(entry, "unchanged", before, before)
        return Step(entry, "changed", before, before.changed(terms, self._now))

    def _progress(self, entry: ScheduleEntry) -> ScheduleProgress | None:
        if entry.record is None:
            return None
        try:
            cron.require_schedule(entry.record.terms.schedule, entry.record.terms.timezone)
        except InvalidInput as error:
            raise InvalidInput(f"Update this machine's zone data to change {entry.name!r}. {error}") from None
        return entry.progress(self._view, entry.record, self._now, self._latest)

    def _as_stored(self, entry: ScheduleEntry) -> ScheduleProgress | None:
        """It needs neither the time nor the zone, unless the mark is still the first release's."""
        if entry.record and not isinstance(entry.mark, SubmittedThrough):
            return ScheduleProgress(entry.record, entry.mark)
        return self._progress(entry)


def schedule_removal(name: str, before: Schedule | None, after: Schedule | None) -> str:
    """What that change gives up, if anything."""
    if before and not after:
        return f"remove the schedule of {name!r}"
    is_looser = before and after and before.overlap == "skip" != after.overlap
    return f"let the scheduled runs of {name!r} overlap" if is_looser else ""


def removals_among(changes: Iterable[ScheduleChange]) -> list[str]:
    return [removal for it in changes if (removal := schedule_removal(it.name, it.before, it.after))]


async def change(
    checkout: Checkout, plan: Callable[[Planner], list[Step]], message: str, dry_run: bool, agreed: Agreed = False
) -> list[ScheduleChange]:
    """All in one commit, planned again if a slot is submitted first."""
    await submit.learn_time(checkout)
    steps: list[Step] = []

    def saving(view: LocalView) -> Request | None:
        steps[:] = plan(Planner(checkout.clock, view))
        require_agreed(removals_among(step.shown() for step in steps), dry_run or agreed)
        request = ledger.in_one_commit((step.saving() for step in steps), message)
        return None if dry_run else request

    await checkout.update(saving, ambient_fences(checkout))
    return [step.shown() for step in steps]


def _show(name: str, progress: ScheduleProgress | None) -> Schedule | None:
    if progress is None or (state := progress.record.state) == "removed":
        return None
    terms, next_at = progress.record.terms, progress.mark.slot if progress.mark else None
    return Schedule(
        name, terms.schedule, terms.timezone, terms.missed, decode_value(terms.args), state, next_at, terms.overlap
    )
