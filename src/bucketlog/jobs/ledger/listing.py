"""Listing jobs. The ledger is in the order of ids, so the newest can be anywhere in it.

An index by age would cost every checkout one more change for each job.
Instead the stored bytes are searched for the text that a wanted job must have, and next to nothing is decoded.
"""

import heapq
import math
import re
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from typing import Final, get_args

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobEntry, JobRecord
from bucketlog.jobs.ledger.states import Stage
from bucketlog.jobs.model import DEFAULT_KEEP_DAYS, Job, JobState
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import Changes, prefix_end

Age = tuple[float, str]  # when a job was submitted, and its id

_CANDIDATES_AT_ONCE: Final = 200
_END: Final = prefix_end(keys.JOB)


class _Submitted(Struct, gc=False):
    name: str
    submitted_at: float
    state: str = "pending"


def require_state(state: str | None) -> None:
    if state is not None and state not in get_args(JobState):
        raise InvalidInput(f"A job is never {state!r}. Its states are: {', '.join(get_args(JobState))}.")


def list_jobs(
    view: LocalView,
    state: str | None,
    name: str | None,
    limit: int | None,
    now: float,
    id_prefix: str = "",
    is_wanted: Callable[[JobEntry, Job], bool] = lambda *_: True,
    runner: str | None = None,
) -> list[Job]:
    """Oldest first. A limit keeps the newest."""
    require_state(state)

    def wanted(found: Iterable[JobEntry | None]) -> Iterator[Job]:
        named = ((entry, entry.show(now)) for entry in found if entry and name in (None, entry.stored.name))
        named = (each for each in named if runner is None or each[1].ran_on(runner))
        return (job for entry, job in named if state in (None, job.state) and is_wanted(entry, job))

    if limit is None and state != "running":
        return sorted(wanted(entries(view, id_prefix, runner)), key=_age)
    # A claimed job's record does not tell its state, so those are all looked at.
    claimed = _claimed(view, id_prefix)
    newest = heapq.nlargest(len(claimed) if limit is None else limit, wanted(_load(view, claimed)), key=_age)
    if limit and state != "running":
        search = _Search(view, name, state, limit, keys.job_key(id_prefix), _text_of(runner))
        while ages := search.next_candidates():
            loaded = ((age, ledger.load(view, age[1])) for age in sorted(ages, reverse=True) if age[1] not in claimed)
            current = (entry for age, entry in loaded if entry and entry.stored.submitted_at == age[0])
            found = {job.id: job for job in (*newest, *islice(wanted(current), limit))}
            newest = heapq.nlargest(limit, found.values(), key=_age)
            if len(newest) == limit:
                search.raise_floor(_age(newest[-1]))
    return newest[::-1]


def last_active_at(entry: JobEntry, job: Job) -> float:
    """When it was last submitted, started or ended."""
    times = [job.submitted_at, *(attempt.ended_at or attempt.started_at for attempt in job.attempts)]
    if job.state == "cancelled" and entry.stored.keep_until:  # a cancel needs no attempt, and keeps by default
        times.append(entry.stored.keep_until - DEFAULT_KEEP_DAYS * ledger.DAY_S)
    return max(times)


def failures(view: LocalView) -> Iterator[JobEntry]:
    """The jobs that have ended as `failed` or `lost`."""
    words = [b'"state":"failed"', b'"state":"lost"']
    found = {key for key, _ in view.search(keys.JOB, _END, lambda data: words[0] in data or words[1] in data)}
    return (
        entry for entry in _load(view, map(_id, sorted(found))) if entry and entry.stored.state in ("failed", "lost")
    )


def latest_failures(view: LocalView, limit: int, now: float) -> list[Job]:
    return [entry.show(now) for entry in heapq.nlargest(limit, failures(view), key=lambda entry: entry.version)]


def submitted_in(changes: Changes) -> list[str]:
    """The ids of the jobs that these changes add to the ledger."""
    return [entry.id for entry in submissions(changes)]


def submissions(changes: Changes) -> Iterator[JobEntry]:
    """Those of whole commits. A job may be skipped as it is submitted; if it is later, it loses its `unmet` count."""
    rows = partial(zip, changes.keys, changes.values, changes.versions, strict=True)
    deleted = {(key, commit) for key, value, commit in rows() if value is None and key.startswith(keys.HOLDS)}
    for key, value, commit in rows():
        if value and key.startswith(keys.JOB) and (keys.unmet_key(_id(key)), commit) not in deleted:
            job = ledger.decode(value, JobRecord)
            is_new = job.stage() in (Stage.PENDING, Stage.SKIPPED) and not job.attempts and job.ready_at is None
            if is_new and not job.is_hook:  # a failure stands, whatever becomes of the records that it saved
                yield JobEntry(_id(key), job, commit)


class _Search:
    """Finds every job of a name and a stored state that is newer than a rising floor, and some that are outdated."""

    def __init__(
        self, view: LocalView, name: str | None, state: str | None, limit: int, start: bytes, text: bytes
    ) -> None:
        self._text = text
        self._name, self._state, self._limit = name, state, limit
        self._state_text = b"" if state in (None, "pending") else b'"state":' + ledger.encode(state)
        self._name_text = b"" if name is None else b'"name":' + ledger.encode(name)
        self._floor: Age = -math.inf, ""
        self._is_recent: Callable[[bytes], object] = bool
        self._rows = view.search(start, prefix_end(start), self._may_hold_one)

    def _may_hold_one(self, data: bytes) -> object:
        return self._state_text in data and self._name_text in data and self._text in data and self._is_recent(data)

    def raise_floor(self, floor: Age) -> None:
        self._floor = floor
        if floor[0] >= 1:
            # Fewer bytes of a record are "m" than are quotes, and a search stops at each first byte of its pattern.
            self._is_recent = re.compile(f'mitted_at":(?:{_at_least(str(int(floor[0])))})'.encode()).search

    def next_candidates(self) -> set[Age]:
        """Empty once there are no more."""
        ages: set[Age] = set()
        for key, value in self._rows:
            job = ledger.decode(value, _Submitted)
            is_wanted = self._name in (None, job.name) and self._state in (None, job.state)
            if is_wanted and (age := (job.submitted_at, _id(key))) > self._floor:
                ages.add(age)
                if len(ages) >= max(_CANDIDATES_AT_ONCE, self._limit):
                    break
        return ages


def _at_least(digits: str) -> str:
    """A pattern that matches the start of every whole number that is no smaller."""
    pattern = ""
    for digit in reversed(digits):
        pattern = f"(?:{digit}{pattern}|[{int(digit) + 1}-9])" if digit != "9" else f"9{pattern}"
    return rf"{pattern}|\d{{{len(digits) + 1}}}"


def entries(view: LocalView, id_prefix: str, runner: str | None = None) -> Iterator[JobEntry]:
    """It may leave out those that `runner` has had nothing to do with."""
    start, text = keys.job_key(id_prefix), _text_of(runner)
    if text:
        found = {_id(key) for key, _ in view.search(start, prefix_end(start), lambda data: text in data)}
        yield from ledger.load_all(view, sorted(found | _claimed(view, id_prefix)))
        return
    for key, value, version in view.scan(start, prefix_end(start)):
        yield ledger.entry_of(view, _id(key), ledger.decode(value, JobRecord), version)


def _text_of(runner: str | None) -> bytes:
    """What the record of a job has, once that runner or machine has ended an attempt at it."""
    return b'"runner":' + ledger.encode(runner)[:-1] if runner else b""


def _claimed(view: LocalView, id_prefix: str) -> set[str]:
    claims = view.scan(start := keys.running_key(id_prefix), prefix_end(start))
    return {key.removeprefix(keys.RUNNING).decode() for key, _, _ in claims}


def _load(view: LocalView, ids: Iterable[str]) -> Iterator[JobEntry | None]:
    return (ledger.load(view, id) for id in ids)


def _id(key: bytes) -> str:
    return key.removeprefix(keys.JOB).decode()


def _age(job: Job) -> Age:
    return job.submitted_at, job.id


def live_keys(view: LocalView, name: str, id_prefix: str) -> Iterator[tuple[bytes, str]]:
    """The claims, stragglers and places to wait of the jobs that runners submit, with their ids. It fetches nothing."""

    def under(prefix: bytes) -> Iterator[bytes]:
        return (key for key, _, _ in view.scan(prefix, prefix_end(prefix)))

    for kind in keys.RUNNING, keys.STRAGGLERS, keys.waiting_key((name, None, None), ""):
        yield from ((key, key[len(kind) :].decode()) for key in under(kind + id_prefix.encode()))
    if view.get(keys.limit_key(name)):
        held = ((key, keys.waiting_id(key)) for kind in (keys.lines_of(name), keys.DELAYS) for key in under(kind))
        yield from ((key, id) for key, id in held if id.startswith(id_prefix))
