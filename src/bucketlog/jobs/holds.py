"""Keeps a job from the runners until its dependencies have ended and its limit has room. No I/O.

A held job has no record under `WAITING`, so no runner of any release can claim it. Whatever waits for a job's end
is a *tie* under that job's id. The commit that ends the job undoes its ties, or if it does not, a chore does.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator
from heapq import merge
from itertools import islice
from typing import Final

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from bucketlog.checkout import LocalView
from bucketlog.errors import Conflict
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.ledger import JobEntry, JobRecord
from bucketlog.jobs.model import MAX_PRIORITY
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import Entry, State, prefix_end, show_key

_MOST_FURTHER_CHANGES: Final = 6000  # in one commit; the chore does the rest


class Limit(Struct, frozen=True, omit_defaults=True):
    """How many jobs of one name may hold a permit, for each value of the argument `by`."""

    most: int
    by: str | None = None
    priority: int = 0  # the definition's

    def gate(self, job: JobRecord) -> str:
        if self.by is None:
            return f"{job.name}\x01"
        args = decode_value(job.args)
        group = args.get(self.by) if isinstance(args, dict) else None
        return f"{job.name}\x01{xxh3_128_hexdigest(msgspec.json.encode(group, order='sorted'))}"


class HoldsEdit:
    """The changes that one commit makes to jobs and their holds. It expects what it has read to be unchanged.

    The two counts that many commits change at once are the exception: they are added to, within a bound.
    """

    def __init__(self, view: LocalView, now: float) -> None:
        self._view, self._now = view, now
        self._assumed: dict[bytes, bytes | None] = {}
        self._changes: dict[bytes, bytes | None] = {}
        self._expect: dict[bytes, int] = {}
        self._adds: Counter[bytes] = Counter()
        self._at_least: dict[bytes, int] = {}
        self._at_most: dict[bytes, int] = {}
        self._limits: dict[str, Limit | None] = {}
        self._changed_jobs: deque[str] = deque()
        self._joined: dict[str, list[bytes]] = {}  # by gate that may have room: the places that this commit adds

    def assume(self, id: str, transition: Request) -> None:
        """The same commit has those writes, which change that job."""
        self._assumed.update(zip(transition.writes.keys, transition.writes.values, strict=True))
        self._changed_jobs.append(id)

    def add(self, id: str, job: JobRecord, sequence: int) -> None:
        """A job that the ledger does not hold."""
        self._expect[keys.job_key(id)] = 0
        self._start_waiting(id, job, sequence)

    def revive(self, id: str, job: JobRecord) -> None:
        """Make it pending and due. Raises `Conflict`, and changes nothing, if a dependency rules that out."""
        if reason := self._unmet(job)[1]:
            raise Conflict(f"The job {id!r} cannot run. {reason} Retry that first, or submit this one anew.")
        for key in keys.job_key(id), keys.running_key(id), keys.waiting_key(job.lane, id), keys.unmet_key(id):
            self._get(key)
        self.drop_holds(id, job)
        self._changes |= dict.fromkeys([keys.running_key(id), keys.waiting_key(job.lane, id)])
        job = replace(job, due_at=None, ready_at=round(self._now, 3))
        if self._get(keys.unmet_key(id)):  # 0.1.0 cancelled it, which dropped its `after` and left its ties
            self._changes[keys.job_key(id)] = ledger.encode(job)
        else:
            self._start_waiting(id, job, len(self._changes))

    def drop_holds(self, id: str, job: JobRecord) -> None:
        """Of a job that is being cancelled, or made due. A place in line is dropped when it comes first."""
        if job.due_at and self._get(delay := keys.delay_key(job.due_at, id)):
            self._changes[delay] = None
        if job.after and self._peek(keys.unmet_key(id)):
            ties = (keys.tie_key(dependency, id) for dependency in job.after)
            self._changes |= dict.fromkeys([keys.unmet_key(id), *filter(self._peek, ties)])
            self._adds.pop(keys.unmet_key(id), None)
            self._at_least.pop(keys.unmet_key(id), None)

    def follow_up(self, id: str) -> None:
        """Undo the job's ties, if it has ended."""
        self._changed_jobs.append(id)

    def open(self, gate: str) -> None:
        self._joined.setdefault(gate, [])

    def end_delay(self, key: bytes) -> None:
        if self._get(key):
            self._changes[key] = None
            self._release(keys.waiting_id(key), is_due=True)

    def enforce_limit(self, id: str, sequence: int = 0) -> None:
        """Bring a waiting or running job under its name's limit, which is newer than it or was unknown to 0.1.0."""
        if (job := self._job(id)) is None or (limit := self._limit(job.name)) is None:
            return
        if (permit := self._get(keys.permit_key(id))) and ledger.decode(permit[0], str) == limit.gate(job):
            return
        if permit:
            self._return_permit(id, permit)
        if self._get(keys.running_key(id)):
            self._give_permit(id, limit.gate(job))
        elif self._get(key := keys.waiting_key(job.lane, id)):
            self._changes[key] = None
            self._place(id, replace(job, ready_at=round(self._now, 3)), sequence)

    def set_limit(self, name: str, limit: Limit | None) -> None:
        self._get(keys.limit_key(name))
        self._changes[keys.limit_key(name)], self._limits[name] = ledger.encode(limit), limit

    def request(self, *, admits: bool = True) -> Request:
        """With all that follows from the changes. Unless it `admits`, any room under a limit is left to the chore."""
        most_changes = len(self._changes) + _MOST_FURTHER_CHANGES
        while self._changed_jobs and len(self._changes) < most_changes:
            self._undo_ties(self._changed_jobs.popleft(), most_changes)
        while admits and self._joined:
            self._admit(gate := next(iter(self._joined)), self._joined.pop(gate), most_changes)
        changes = {key: value for key, value in self._changes.items() if value or self._view.get(key)}
        adds, at_least, at_most = (
            [(key, ledger.encode(number)) for key, number in numbers.items() if number]
            for numbers in (self._adds, self._at_least, self._at_most)
        )
        expect = list(self._expect.items()) if changes else []
        return Request(ledger.writes_of(changes), expect, adds=adds, at_least=at_least, at_most=at_most)

    # Dependencies

    def _unmet(self, job: JobRecord) -> tuple[list[str], str | None]:
        """The dependencies that have not ended, or why it can never run. One that has started before has met them."""
        unmet = []
        for dependency in () if job.attempts else job.after:
            if (other := self._job(dependency)) and not self._has_ended(dependency, other):
                unmet.append(dependency)
            elif reason := _objection(dependency, other, job.when):
                return [], reason
        return unmet, None

    def _start_waiting(self, id: str, job: JobRecord, sequence: int) -> None:
        unmet, reason = self._unmet(job)
        if reason:
            self._cancel(id, job, reason)
        elif unmet:
            self._changes[keys.job_key(id)] = ledger.encode(job)
            self._changes |= {keys.tie_key(dependency, id): ledger.encode(job.when) for dependency in unmet}
            self._changes[keys.unmet_key(id)] = ledger.encode(len(unmet))
        else:
            self._place(id, job, sequence)

    def _undo_ties(self, id: str, most_changes: int) -> None:
        ties = list(islice(ties_of(self._view, id), _MOST_FURTHER_CHANGES))
        if not ties or ((job := self._job(id)) and not self._has_ended(id, job)):
            return
        for key in ties:
            if len(self._changes) >= most_changes:
                return
            if (tie := self._get(key)) is None:
                continue
            if key == keys.permit_key(id):
                self._return_permit(id, tie)
                continue
            self._changes[key], dependent = None, keys.waiting_id(key)
            reason = _objection(id, job, ledger.decode(tie[0], str))
            if reason and (held := self._held_job(dependent)):
                self._cancel(dependent, held, reason)
            else:
                self._count_down(dependent)

    def _count_down(self, id: str) -> None:
        if self._count(key := keys.unmet_key(id)) > 1:
            self._adds[key] -= 1
            self._at_least[key] = 1  # so of those that end together, the last is refused and plans again
        else:
            self._get(key)
            self._changes[key] = None
            self._adds.pop(key, None)
            self._at_least.pop(key, None)
            self._release(id)

    def _cancel(self, id: str, job: JobRecord, reason: str) -> None:
        self.drop_holds(id, job)
        self._changes[keys.unmet_key(id)] = None
        self._changes[keys.job_key(id)] = ledger.encode(replace(job.ended("cancelled", self._now), reason=reason))
        self._changed_jobs.append(id)

    # Limits

    def _release(self, id: str, is_due: bool = False) -> None:
        if (job := self._held_job(id)) and not self._get(keys.unmet_key(id)):
            job = replace(job, ready_at=round(self._now, 3), due_at=None if is_due else job.due_at)
            self._place(id, job, len(self._changes))

    def _place(self, id: str, job: JobRecord, sequence: int) -> None:
        limit = self._limit(job.name)
        if limit is None or self._get(keys.permit_key(id)):
            self._changes |= ledger.store(id, job, sequence)
            return
        self._changes[keys.job_key(id)] = ledger.encode(job)
        if job.due_at:
            self._changes[keys.delay_key(job.due_at, id)] = ledger.encode(job.name)
        else:
            gate, priority = limit.gate(job), limit.priority if job.priority is None else job.priority
            key = keys.line_key(gate, MAX_PRIORITY - priority, self._view.position.commit, sequence, id)
            self._changes[key] = b"null"
            self._joined.setdefault(gate, []).append(key)

    def _admit(self, gate: str, joined: list[bytes], most_changes: int) -> None:
        limit, start, count_key = self._limit(keys.name_of(gate)), keys.line_of(gate), keys.permits_key(gate)
        most = limit.most if limit else math.inf
        for key in merge(sorted(joined), (key for key, _, _ in self._view.scan(start, prefix_end(start)))):
            if self._count(count_key) >= most or len(self._changes) >= most_changes:
                return
            if self._get(key):
                self._changes[key], id = None, keys.waiting_id(key)
                if (job := self._held_job(id)) and limit and limit.gate(job) == gate and self._is_ready(id, job):
                    self._at_most[count_key] = limit.most
                    self._give_permit(id, gate)
                    job = job if keys.job_key(id) in self._changes else replace(job, ready_at=round(self._now, 3))
                    self._changes |= ledger.store(id, job, len(self._changes))
                else:
                    self._release(id)

    def _is_ready(self, id: str, job: JobRecord) -> bool:
        return not (job.due_at or self._get(keys.unmet_key(id)) or self._get(keys.permit_key(id)))

    def _give_permit(self, id: str, gate: str) -> None:
        self._changes[keys.permit_key(id)] = ledger.encode(gate)
        self._adds[keys.permits_key(gate)] += 1

    def _return_permit(self, id: str, permit: Entry) -> None:
        self._changes[keys.permit_key(id)], gate = None, ledger.decode(permit[0], str)
        self._adds[keys.permits_key(gate)] -= 1
        self.open(gate)

    # Reading, through this commit's own changes

    def _limit(self, name: str) -> Limit | None:
        if name not in self._limits:
            self._limits[name] = decode_limit(self._get(keys.limit_key(name)))
        return self._limits[name]

    def _held_job(self, id: str) -> JobRecord | None:
        job = self._job(id)
        is_held = job and job.state == "pending" and not self._get(keys.waiting_key(job.lane, id))
        return job if is_held and not self._get(keys.running_key(id)) else None

    def _has_ended(self, id: str, job: JobRecord) -> bool:
        """A cancelled job's code may run until its claim is gone."""
        return job.state != "pending" and not (job.state == "cancelled" and self._get(keys.running_key(id)))

    def _job(self, id: str) -> JobRecord | None:
        return (found := self._get(keys.job_key(id))) and ledger.decode(found[0], JobRecord)

    def _count(self, key: bytes) -> int:
        return (ledger.decode(found[0], int) if (found := self._peek(key)) else 0) + self._adds[key]

    def _get(self, key: bytes) -> Entry | None:
        found = self._peek(key)
        if key not in self._changes and key not in self._assumed:
            self._expect[key] = found[1] if found else 0
        return found

    def _peek(self, key: bytes) -> Entry | None:
        for written in self._changes, self._assumed:
            if key in written:
                return None if (value := written[key]) is None else (value, 0)
        return self._view.get(key)


def _objection(id: str, job: JobRecord | None, when: str) -> str | None:
    """Why a dependency that has ended, or has been pruned since it did, stops the jobs that wait for it."""
    if when == "ended" or (job and job.state == "done"):
        return None
    return f"It needs {id!r} to be done, which " + (f"ended as {job.state}." if job else "has been pruned.")


def decode_limit(record: Entry | None) -> Limit | None:
    """A limit that was lifted leaves `null`, which tells it from one that a recovery lost."""
    return ledger.decode(record[0], Limit) if record and record[0] != b"null" else None


def limit_of(state: State, name: str) -> Limit | None:
    return decode_limit(state.get(keys.limit_key(name)))


def leave_to_run(state: State, id: str, name: str) -> list[Expectation] | None:
    """What a claim of the job must expect. None if its name has a limit, and it has no permit."""
    limit = state.get(keys.limit_key(name))
    expect = [(keys.limit_key(name), limit[1] if limit else 0)]
    if decode_limit(limit) is None:
        return expect
    return (permit := state.get(keys.permit_key(id))) and [*expect, (keys.permit_key(id), permit[1])]


def released_by(completion: Request) -> Iterator[tuple[bytes, JobEntry]]:
    """The other jobs that a completion makes due, each with its key in the waiting line."""
    written = dict(zip(completion.writes.keys, completion.writes.values, strict=True))
    for key, value in written.items():
        if value and key.startswith(keys.WAITING) and keys.running_key(other := keys.waiting_id(key)) not in written:
            job = ledger.decode(written[keys.job_key(other)] or b"", JobRecord)
            if job.due_at is None:
                yield key, JobEntry(other, job, 0)


def ties_of(state: State, id: str) -> Iterator[bytes]:
    start = keys.permit_key(id)
    return (key for key, _, _ in state.scan(start, prefix_end(start)))


def is_contention(conflict: Conflict) -> bool:
    """Another commit took or released a hold first. A new plan may look the same, and yet succeed."""
    return bool(conflict.key and conflict.key.startswith(show_key(keys.HOLDS)))
