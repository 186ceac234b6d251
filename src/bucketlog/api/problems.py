"""What is wrong now. `status`, `top` and the page all give this one list."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import compress
from shlex import quote
from typing import Final

from msgspec.structs import replace

from bucketlog.api.results import Problem, Status, SyncState
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.jobs.ages import OVERDUE_S, confirmed_time
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.holds import decode_limit
from bucketlog.jobs.ledger.ledger import JobEntry
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.ledger.track_records import STREAK, TrackRecords, Work
from bucketlog.jobs.model import DEFAULT_QUEUE, Aside
from bucketlog.jobs.triggers.backlog import list_triggers
from bucketlog.local.view import LocalView
from bucketlog.maintenance.chores import due_chores
from bucketlog.maintenance.freezes import ending_command
from bucketlog.protocol.head import Head
from bucketlog.protocol.records import Row, prefix_end
from bucketlog.protocol.write_rules import Freeze, WriteRules
from bucketlog.wording import counted, duration

_MANY_JOBS: Final = 1000
_LONG_WAIT_S: Final = 300.0
_SAMPLED_JOBS: Final = 50
_NAMED: Final = 3


async def with_problems(checkout: Checkout, status: Status, head: Head | None, lacks_jobs: bool) -> Status:
    """Without `head` the bucket has not answered, so it is asked for nothing more."""

    async def of_jobs(may_fetch: bool) -> list[Problem]:
        if lacks_jobs:
            return [
                Problem("unchecked", "", "This checkout is narrow, so only the bucket can tell of jobs and leases.")
            ]
        view = await checkout.read_as_is(lambda view: view)
        return await checkout.env.offload(_JobProblems(view, confirmed_time(checkout, view), may_fetch).all)

    try:
        found = await checkout.repairing(partial(of_jobs, head is not None))
    except Unavailable:
        found = await checkout.repairing(partial(of_jobs, False))
    if head:
        found += await _of_triggers(checkout)
    rules = await checkout.read_as_is(lambda view: WriteRules.of(checkout.local.shown_view() or view))
    status = replace(status, problems=[*map(_of_freeze, rules.freezes), *found, *_of_upkeep(checkout, status, head)])
    return out_of_reach(status, status.state, status.problem) if status.problem else status


def out_of_reach(status: Status, state: SyncState, problem: str) -> Status:
    first = Problem(state, "", problem, "`bucketlog doctor` looks for the cause.")
    return replace(status, state=state, problem=problem, problems=[first, *status.problems])


async def _of_triggers(checkout: Checkout) -> list[Problem]:
    try:
        triggers = await list_triggers(checkout, None)
    except Unavailable:
        return [Problem("unchecked", "", "To tell whether a trigger is overdue, this checkout must read the history.")]
    found, now = [], checkout.clock.time()
    for it in triggers:
        advice = f"Start a runner that defines {it.job!r}."
        if it.state == "history_gone":
            message = f"The history that the trigger {it.name!r} has yet to read is gone. Its next job is told so."
            found.append(Problem("overdue trigger", it.name, message, advice))
        elif it.due_since and (late_s := now - it.due_since) >= OVERDUE_S:
            message = f"A change under {it.prefix!r} has waited {duration(late_s)} for the trigger {it.name!r}."
            found.append(Problem("overdue trigger", it.name, message, advice))
    return found


def _of_freeze(it: Freeze) -> Problem:
    return Problem(
        "freeze", it.prefix or it.author, f"{it.origin.removesuffix('.')}.", f"`{ending_command(it)}` ends that."
    )


def _of_upkeep(checkout: Checkout, status: Status, head: Head | None) -> Iterator[Problem]:
    for url, command in status.unretired.items():
        yield Problem("old place", url, f"{url} may be open.", f"Run `{command}`.")
    if late := status.overdue_schedules:
        names = sorted(late, key=late.__getitem__, reverse=True)
        message = f"No runner has submitted {_some([f'{name!r} for {duration(late[name])}' for name in names])}."
        yield Problem("overdue schedule", names[0], message, "Start a runner that defines it.")
    if (mirror := status.mirror) and mirror.problem:
        yield Problem("mirror", mirror.url, f"The mirror is {mirror.state}: {mirror.problem}")
    if head and not status.copy_of and (chores := due_chores(checkout, head, is_sealer=False, only_overdue=True)):
        advice = "Keep one `bucketlog follow` running, or run `bucketlog snapshot` and `bucketlog gc`."
        yield Problem("overdue upkeep", "", f"The store's upkeep is overdue: {', '.join(chores)}.", advice)
    if status.is_expiry_late:
        message = "Expiry is late: no machine has stayed up to count the ages."
        yield Problem("late expiry", "", message, "See `bucketlog gc --by-dates --dry-run`.")


def _of_runners(asides: list[Aside], suspects: Iterable[tuple[Work, str]]) -> Iterator[Problem]:
    failing: dict[str, set[str]] = defaultdict(set)
    for (name, _), machine in suspects:
        failing[name].add(machine)
    for it in asides:
        if it.job is None:
            advice = f"`bucketlog runner resume {quote(it.machine)}` ends that."
            yield Problem("paused runner", it.machine, f"{it.machine} takes no jobs. {it.reason}", advice)
        else:
            failing[it.job].discard(it.machine)
            machine = quote(it.machine)
            advice = f"See `bucketlog runner pause {machine}`, and `bucketlog job retry --runner {machine}`."
            yield Problem(
                "failing runner", it.machine, f"{it.machine} leaves {it.job!r} jobs to others. {it.reason}", advice
            )
    for name, machines in failing.items():
        if machines:
            message = f"The last {STREAK} {name!r} jobs failed on {_some(sorted(machines))}."
            yield Problem("failing jobs", name, message, "The fault may be in the jobs, so they go on being started.")


def _some(names: list[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)


class _JobProblems:
    """It reads no job that has ended, and only a sample of the others, so a large ledger costs little."""

    def __init__(self, view: LocalView, now: float, may_fetch: bool) -> None:
        self._view, self._now, self._survey = view, now, Survey(view, now)
        self._can_read_jobs = may_fetch or view.is_whole
        self._paused = {key.decode(): commit for key, _, commit in self._under(keys.PAUSES)}
        self._ready: dict[tuple[str, str], list[bytes]] = defaultdict(list)  # keys, by queue and name
        self._oldest: dict[tuple[str, str], tuple[int, bytes]] = {}  # the version and key of the first of them

    def all(self) -> list[Problem]:
        self._find_ready()
        suspects = TrackRecords.of(self._view).suspects(self._now)
        asides = self._survey.asides() if self._can_read_jobs or not suspects else []
        found = [*self._paused_queues(), *_of_runners(asides, suspects), *self._held_limits(), *self._backlogs()]
        if (self._ready or suspects) and not self._can_read_jobs:
            found.append(Problem("unchecked", "", "To tell more of waits and runners, this checkout must fetch jobs."))
        return found

    def _find_ready(self) -> None:
        start, end = keys.WAITING, prefix_end(keys.WAITING)
        while first := next(self._view.scan(start, end), None):
            lane = first[0].partition(b"\x00")[0]
            name, queue, _ = keys.parse_lane(lane)
            where, start = (queue or self._survey.route_of(name) or DEFAULT_QUEUE, name), lane + b"\x01"
            for waiting, times, versions in self._view.batches(first[0], start):
                are_due = [it.startswith(b"[0,") or ledger.decode(it, list[float])[0] <= self._now for it in times]
                if oldest := min(compress(zip(versions, waiting, strict=True), are_due), default=None):
                    self._ready[where] += compress(waiting, are_due)
                    self._oldest[where] = min(oldest, self._oldest.get(where, oldest))

    def _paused_queues(self) -> Iterator[Problem]:
        for name, commit in self._paused.items():
            count = sum(len(ready) for (queue, _), ready in self._ready.items() if queue == name)
            message = f"The queue {name!r} is paused, with {counted(count, 'job')} ready to start."
            yield Problem(
                "paused queue", name, message, f"`bucketlog queue resume {quote(name)}` lets them start.", commit
            )

    def _held_limits(self) -> Iterator[Problem]:
        holders = None
        for name, value, version in self._under(keys.LIMITS):
            lines = keys.lines_of(name.decode())
            waiting = [key for batch in self._view.batches(lines, prefix_end(lines)) for key in batch[0]]
            if waiting and (limit := decode_limit((value, version))):
                holders = self._permits() if holders is None else holders
                gates = {key[len(keys.LINES) : key.index(0)].decode() for key in waiting}
                held_by = [self._describe_holder(id) for id, gate in holders.items() if gate in gates]
                message = (
                    f"The limit of {name.decode()!r}, {limit.most:,} at once"
                    f"{f' for each {limit.by!r}' if limit.by else ''}, holds back {counted(len(waiting), 'job')}."
                )
                message += f" It is held by {_some(held_by)}." * bool(held_by) + self._owner(waiting)
                yield Problem(
                    "held limit", name.decode(), message, "`bucketlog job cancel ID` ends a holder that hangs."
                )

    def _permits(self) -> dict[str, str]:
        """The gate of each job that holds one, oldest first."""
        rows = sorted((row for row in self._under(keys.TIES) if row[0].endswith(b"\x00")), key=lambda row: row[2])
        return {key[:-1].decode(): ledger.decode(gate, str) for key, gate, _ in rows}

    def _describe_holder(self, id: str) -> str:
        if claim := self._survey.claims.get(id):
            return f"{id!r} (on {claim.runner} for {duration(self._now - claim.started_at)})"
        return f"{id!r} (which no runner has now)"

    def _backlogs(self) -> Iterator[Problem]:
        """A paused queue explains a long wait, but not a flood."""
        first_jobs = {job.id: job for job in self._jobs(key for _, key in self._oldest.values())}
        for (queue, name), ready in sorted(self._ready.items(), key=lambda item: -len(item[1])):
            oldest = first_jobs.get(keys.waiting_id(self._oldest[queue, name][1]))
            wait_s = self._now - oldest.stored.waiting_since if oldest else 0
            is_late = wait_s >= OVERDUE_S and queue not in self._paused
            is_unserved = is_late and not self._survey.is_served((name, queue, None))
            if len(ready) >= _MANY_JOBS or is_unserved or (is_late and wait_s >= _LONG_WAIT_S):
                message = f"The queue {queue!r} has {counted(len(ready), f'{name!r} job')} ready to start."
                message += self._owner(ready)
                if oldest:
                    reason = self._survey.explained(oldest.show(self._now)).reason
                    message += f" The oldest has waited for {duration(wait_s)}. {reason or ''}".rstrip()
                remedy = (
                    f"Run `bucketlog work --queue {quote(queue)}` where {name!r} is defined"
                    if is_unserved
                    else "Add runners"
                )
                cancel = f"bucketlog job cancel --name {quote(name)} --state pending --dry-run"
                yield Problem("backlog", name, message, f"{remedy}, or see `{cancel}`.")

    def _owner(self, waiting: list[bytes]) -> str:
        """A sentence on who submitted most of those jobs, if anyone did."""
        sample = waiting[:: -(-len(waiting) // _SAMPLED_JOBS)]
        for who, count in Counter(job.stored.submitted_by for job in self._jobs(sample)).most_common(1):
            if who and count * 2 > len(sample):
                return f" {who} submitted {'them' if count == len(waiting) else 'most of them'}."
        return ""

    def _jobs(self, waiting: Iterable[bytes]) -> Iterator[JobEntry]:
        return ledger.load_all(self._view, map(keys.waiting_id, waiting if self._can_read_jobs else ()))

    def _under(self, prefix: bytes) -> Iterator[Row]:
        return ((key.removeprefix(prefix), value, at) for key, value, at in self._view.scan(prefix, prefix_end(prefix)))
