"""Keeps a job from the runners until its dependencies have ended and its limit has room. No I/O.

A pending job passes three gates: its dependencies, its delay and its limit. `_move_on` puts it at the first that is
shut, and only a job that has passed them all has a record under `WAITING`. A gate can shut again, when a dependency is
retried or a limit is lowered, so each asks anew about those before it, and so does the claim.

Whatever waits for a job's end is a *tie* under that job's id. The commit that ends the job undoes its ties, or if it
does not, a chore does.

A job's code may be running while the job has a claim or a straggler's mark, or is lost and not yet written off. Nothing
that must not overlap it starts until `rely_on_stop` has ruled that out.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator
from decimal import Decimal
from heapq import merge
from itertools import islice
from typing import Final

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from bucketlog.errors import Conflict
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobEntry, JobRecord
from bucketlog.jobs.ledger.states import MOVES, Move, allows
from bucketlog.jobs.model import MAX_PRIORITY
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import Entry, State, prefix_end, show_key

_MOST_FURTHER_CHANGES: Final = 6000  # in one commit; the chore does the rest
_MOST_EXPECTED_DEPENDENCIES = 20  # with more, some change during every try
MOST_FURTHER_BYTES: Final = 8 << 20  # of jobs' records, likewise


class Limit(Struct, frozen=True, omit_defaults=True):
    """How many jobs of one name may hold a permit, for each value of the argument `by`."""

    most: int
    by: str | None = None
    priority: int = 0  # the definition's
    is_new: bool = False  # jobs that were running when it was set have yet to be counted

    def gate(self, job: JobRecord) -> str:
        if self.by is None:
            return f"{job.name}\x01"
        args = decode_value(job.args)
        group = args.get(self.by) if isinstance(args, dict) else None
        spelled = msgspec.json.encode(_with_whole_numbers(group), order="sorted", enc_hook=float)  # for an `ExactFloat`
        return f"{job.name}\x01{xxh3_128_hexdigest(spelled)}"


class HoldsEdit:
    """The changes that one commit makes to jobs and their holds. It expects what it has read to be unchanged.

    The two counts that many commits change at once are the exception: they are added to, within a bound.
    """

    def __init__(self, view: LocalView, now: float, author: str | None = None) -> None:
        self._view, self.now, self.author = view, now, author
        self._assumed: dict[bytes, bytes | None] = {}
        self._changes: dict[bytes, bytes | None] = {}
        self._expect: dict[bytes, int | bytes] = {}
        self._adds: Counter[bytes] = Counter()
        self._at_least: dict[bytes, int] = {}
        self._at_most: dict[bytes, int] = {}
        self._limits: dict[str, Limit | None] = {}
        self._changed_jobs: deque[str] = deque()
        self._included: list[Request] = []
        self._stored_bytes = 0
        self._most_changes: float = math.inf
        self._places: dict[str, dict[str, list[bytes]]] = {}  # in the stored lines, by name and id
        self._joined: dict[str, list[bytes]] = {}  # by gate that may have room: the places that this commit adds

    def assume(self, id: str, transition: Request, may_have_ties: bool = True) -> None:
        """The same commit has those writes, which change that job."""
        self._assumed.update(zip(transition.writes.keys, transition.writes.values, strict=True))
        if may_have_ties:
            self.follow_up(id)

    def include(self, request: Request) -> None:
        """Makes it part of what `request` gives."""
        self._included.append(request)

    @property
    def is_full(self) -> bool:
        """Whether work that can wait should be left to another commit."""
        return len(self._changes) >= self._most_changes or self._stored_bytes >= MOST_FURTHER_BYTES

    @property
    def time_reached(self) -> float:
        """`now` may be far too late, but not the log's time as well."""
        return min(self.now, self._view.position.time)

    def find(self, id: str) -> JobRecord | None:
        return (found := self._get(keys.job_key(id))) and ledger.decode(found[0], JobRecord)

    def read(self, key: bytes) -> Entry | None:
        """A setting that the commit depends on."""
        return self._get(key)

    def rely_on(self, id: str) -> None:
        """The ledger must still hold the job that now has that id, in whatever state."""
        if found := self._view.get(key := keys.job_key(id)):
            self._expect.setdefault(key, ledger.identity(found[0]))

    def add(self, id: str, job: JobRecord, sequence: int) -> None:
        """A job that the ledger does not hold, after dependencies that it does."""
        self._expect[keys.job_key(id)] = 0
        unread = [dependency for dependency in job.after if keys.job_key(dependency) not in self._expect]
        times = [other.submitted_at for dependency in job.after if (other := self.find(dependency))]
        self._move_on(id, replace(job, after_submitted_at=times), sequence)
        if len(unread) > _MOST_EXPECTED_DEPENDENCIES:
            for dependency in unread:  # if one ends first, the chore undoes its tie
                if self._changes.get(keys.tie_key(dependency, id)):
                    self._expect.pop(keys.job_key(dependency), None)

    def revive(self, id: str, job: JobRecord, due_at: float | None) -> None:
        """Make it pending. Raises `Conflict`, and changes nothing, if the jobs around it rule that out."""
        if job.when == "done" and not job.attempts:  # one that has started has seen them done
            for dependency, other in self._dependencies(job):
                has_ended = other is None or self._has_ended(dependency, other)
                if has_ended and (reason := _objection(dependency, other, job.when)):
                    raise Conflict(f"The job {id!r} cannot run. {reason} Retry that first, or submit this one anew.")
        if (before := self.find(id)) and self._has_ended(id, before) and any(self._doomed_ties(id, before)):
            raise Conflict(f"The jobs that needed {id!r} are still being cancelled. Try again.")
        self._get(keys.unmet_key(id))
        self.drop_holds(id, job)
        for key in keys.running_key(id), keys.waiting_key(job.lane, id):
            self._delete(key)
        if self._peek(keys.unmet_key(id)):  # only its ties know what it waits for, if 0.1.0 cancelled it
            self._store(id, job)
        else:
            self._release(id, replace(job, due_at=due_at))

    def remove(self, id: str, job: JobRecord) -> None:
        """Removes a job that has ended. Those that wait for it hear of that first."""
        self._allow_further_work()
        self._undo_ties(id)
        if any(map(self._peek, ties_of(self._view, id))):
            if self._is_straggling(id, job):
                raise Conflict(
                    f"The code of the job {id!r} runs on, and holds others back. Try again once it has ended."
                )
            raise Conflict(f"Runners are still releasing the jobs that waited for {id!r}. Try again once they have.")
        self.drop_holds(id, job)
        self._changes |= dict.fromkeys([keys.job_key(id), keys.running_key(id), *ledger.membership(id, job)])

    def drop_holds(self, id: str, job: JobRecord) -> None:
        """Frees a job that is being cancelled, made due or removed."""
        for place in self._places_in_line(job.name).get(id, ()):
            self._changes[place] = None
        if job.due_at:
            self._delete(keys.delay_key(job.due_at, id))
        if job.after and self._peek(keys.unmet_key(id)):
            self._changes |= dict.fromkeys(keys.tie_key(dependency, id) for dependency in job.after)
            self._set_unmet(id, 0)

    def follow_up(self, id: str) -> None:
        """Undo the job's ties, if it has ended."""
        self._changed_jobs.append(id)

    def rely_on_stop(self, id: str, job: JobRecord) -> bool:
        """False if the job's code may be running, or is yet to. Otherwise only a retry can make it run again."""
        if not self._has_ended(id, job) or self._is_straggling(id, job):
            return False
        self._rely_on(id, job)
        return True

    def has_ties_to_undo(self, id: str) -> bool:
        if (job := self.find(id)) and not self._has_ended(id, job):
            return False
        return any(self._ripe_ties(id, job))

    def open(self, gate: str) -> None:
        self._joined.setdefault(gate, [])

    def end_delay(self, key: bytes) -> None:
        id = keys.waiting_id(key)
        if (
            not self.is_full
            and self._delete(key)
            and (job := self._held_job(id))
            and key == keys.delay_key(job.due_at or 0, id)
        ):
            self._release(id, replace(job, due_at=None))

    def redate_delay(self, key: bytes, due_at: float, left_s: float) -> None:
        """Sets a new delay for the job that waits under that key, if it is still due at `due_at`."""
        if self.is_full:
            return
        if (job := self.find(id := keys.waiting_id(key))) and job.due_at == due_at and self._delete(key):
            self._release(id, job.delayed(self.now, left_s) if left_s > 0 else replace(job, due_at=None))

    def recall(self, id: str) -> None:
        """Take a job that waits for a runner through the gates again, since one has shut behind it."""
        if not self.is_full and (job := self.find(id)) and self._delete(keys.waiting_key(job.lane, id)):
            self._release(id, job)

    def count_running(self, name: str) -> bool:
        """If the name's limit is new, give permits to its jobs whose code is running, room or not. Otherwise false.

        The commit that set the limit could not, since a claim may have crossed it. No later claim can.
        """
        limit = self._limits[name] = decode_limit(self._get(keys.limit_key(name)))
        if not (limit and limit.is_new):
            return False
        self._limits[name] = replace(limit, is_new=False)
        self._changes[keys.limit_key(name)] = ledger.encode(self._limits[name])
        claims = self._view.scan(keys.RUNNING, prefix_end(keys.RUNNING))
        for entry in ledger.load_all(self._view, (key.removeprefix(keys.RUNNING).decode() for key, _, _ in claims)):
            if entry.stored.name == name and self._get(keys.running_key(entry.id)):
                self._return_permit(entry.id)
                self._give_permit(entry.id, limit.gate(entry.stored))
        marks = self._view.scan(keys.STRAGGLERS, prefix_end(keys.STRAGGLERS))
        for id in (key.removeprefix(keys.STRAGGLERS).decode() for key, _, _ in marks):
            if (job := self.find(id)) and job.name == name:
                self.count_straggler(id)
        return True

    def count_straggler(self, id: str) -> None:
        """Give a permit, room or not, to a job whose code runs on."""
        if (job := self.find(id)) and (limit := self._limit(job.name)) and not self._held_job(id):
            self._return_permit(id)
            self._give_permit(id, limit.gate(job))
            if self._has_ended(id, job) and keys.job_key(id) not in self._assumed:
                self._store(id, job)  # runners look at an ended job's ties when its record changes

    def leave_to(self, move: Move, id: str, job: JobRecord) -> list[Expectation] | None:
        """What a claim must expect, so that every gate is open when it lands. None if the job must be recalled.

        An attempt that resumes has met its dependencies already.
        """
        is_open = allows(job.stage(), move) and (move is Move.RESUME or self._awaited(job) == ([], None))
        return list(self._expect.items()) if is_open and self._has_turn(id, job) and not self._changes else None

    def request(self, *, admits: bool = True) -> Request:
        """With all that follows from the changes. Unless it `admits`, any room under a limit is left to the chore."""
        self._allow_further_work()
        while self._changed_jobs and not self.is_full:
            self._undo_ties(self._changed_jobs.popleft())
        while admits and self._joined:
            self._admit(gate := next(iter(self._joined)), self._joined.pop(gate))
        changes = {key: value for key, value in self._changes.items() if value or self._view.get(key)}
        adds, at_least, at_most = (
            [(key, ledger.encode(number)) for key, number in numbers.items() if number]
            for numbers in (self._adds, self._at_least, self._at_most)
        )
        expect = list(self._expect.items())
        request = Request(ledger.writes_of(changes), expect, adds=adds, at_least=at_least, at_most=at_most)
        return ledger.joined(request, *self._included) if self._included else request

    def _allow_further_work(self) -> None:
        self._most_changes, self._stored_bytes = len(self._changes) + _MOST_FURTHER_CHANGES, 0

    def _store(self, id: str, job: JobRecord) -> None:
        self._changes[keys.job_key(id)] = record = ledger.encode(job)
        self._changes |= ledger.membership(id, job)
        self._stored_bytes += len(record)

    def _move_on(self, id: str, job: JobRecord, sequence: int) -> None:
        """Store a pending job, which is at no gate, at the first one that is shut."""
        awaited, reason = self._awaited(job)
        self._store(id, job)
        if reason:
            self._skip(id, job, reason)
        elif awaited:
            self._return_permit(id)
            self._changes |= {keys.tie_key(dependency, id): ledger.encode(job.when) for dependency in awaited}
            self._set_unmet(id, len(awaited))
        elif self._has_turn(id, job) or (limit := self._limit(job.name)) is None:
            self._changes |= ledger.store(id, job, sequence)  # runners see to its delay
        elif job.due_at:
            self._return_permit(id)
            self._changes[keys.delay_key(job.due_at, id)] = ledger.encode(job.name)
        else:
            gate, priority = limit.gate(job), limit.priority if job.priority is None else job.priority
            since = 0 if self._return_permit(id) else self._view.position.commit  # it was ahead of those in line
            self._changes[key := keys.line_key(gate, MAX_PRIORITY - priority, since, sequence, id)] = b"null"
            self._joined.setdefault(gate, []).append(key)

    def _release(self, id: str, job: JobRecord) -> None:
        self._move_on(id, replace(job, ready_at=round(self.now, 3)), len(self._changes))

    # Dependencies

    def _dependencies(self, job: JobRecord) -> Iterator[tuple[str, JobRecord | None]]:
        """None for one that has been pruned. A job that is done stays so, and need not be expected to."""
        for index, id in enumerate(job.after):
            other = ledger.decode(found[0], JobRecord) if (found := self._peek(keys.job_key(id))) else None
            if other is None or not job.depends_on(index, other):
                yield id, None
                continue
            if other.state != "done":
                self._get(keys.job_key(id))
            yield id, other

    def _awaited(self, job: JobRecord) -> tuple[list[str], str | None]:
        """The dependencies that have not ended, or why it can never run. One is pruned only after it has been met."""
        awaited = []
        for id, other in self._dependencies(job):
            if other and self._has_ended(id, other) and (reason := _objection(id, other, job.when)):
                self._rely_on(id, other)
                return [], reason
            if other and not self.rely_on_stop(id, other):
                awaited.append(id)
        return awaited, None

    def _rely_on(self, id: str, job: JobRecord) -> None:
        if MOVES[job.stage()][Move.RELY] is not job.stage():
            self._store(id, job.moved(Move.RELY, self.now))

    def _ripe_ties(self, id: str, job: JobRecord | None) -> Iterator[bytes]:
        """Those of a job that has ended which can be undone now. Cancelling a dependent starts no code."""
        return self._doomed_ties(id, job) if job and self._is_straggling(id, job) else ties_of(self._view, id)

    def _doomed_ties(self, id: str, job: JobRecord) -> Iterator[bytes]:
        for key in filter(keys.waiting_id, ties_of(self._view, id)):
            if (tie := self._peek(key)) and _objection(id, job, ledger.decode(tie[0], str)):
                yield key

    def _undo_ties(self, id: str) -> None:
        if not any(ties_of(self._view, id)) or ((job := self.find(id)) and not self._has_ended(id, job)):
            return
        ties = list(islice(self._ripe_ties(id, job), _MOST_FURTHER_CHANGES))
        if job:
            self._rely_on(id, job)
        ledger.fetch_together(self._view, filter(None, map(keys.waiting_id, ties)))
        for key in ties:
            if self.is_full:
                return
            if key == keys.permit_key(id):
                self._return_permit(id)
            elif tie := self._delete(key):
                dependent, reason = keys.waiting_id(key), _objection(id, job, ledger.decode(tie[0], str))
                if reason and (held := self._held_job(dependent)):
                    self._skip(dependent, held, reason)
                else:
                    self._count_down(dependent)

    def _count_down(self, id: str) -> None:
        if self._count(key := keys.unmet_key(id)) > 1:
            self._adds[key] -= 1
            self._at_least[key] = 1  # so of those that end together, the last is refused and plans again
            return
        self._get(key)
        self._set_unmet(id, 0)
        if job := self._held_job(id):
            self._release(id, job)

    def _set_unmet(self, id: str, count: int) -> None:
        self._changes[key := keys.unmet_key(id)] = ledger.encode(count) if count else None
        self._adds.pop(key, None)
        self._at_least.pop(key, None)

    def _skip(self, id: str, job: JobRecord, reason: str) -> None:
        self.drop_holds(id, job)
        self._set_unmet(id, 0)
        self._store(id, replace(job.moved(Move.SKIP, self.now), reason=reason))
        self._changed_jobs.append(id)

    # Limits

    def _has_turn(self, id: str, job: JobRecord) -> bool:
        """A permit from before this commit is void if its limit has since been regrouped, or lowered past the count."""
        if (limit := self._limit(job.name)) is None:
            return True
        gate, permit = limit.gate(job), self._get(keys.permit_key(id))
        if permit is None or ledger.decode(permit[0], str) != gate:
            return False
        return keys.permit_key(id) in self._changes or self._stored_count(keys.permits_key(gate)) <= limit.most

    def _admit(self, gate: str, joined: list[bytes]) -> None:
        limit, start, count_key = self._limit(keys.name_of(gate)), keys.line_of(gate), keys.permits_key(gate)
        most = limit.most if limit else math.inf
        for key in merge(sorted(joined), (key for key, _, _ in self._view.scan(start, prefix_end(start)))):
            if self._count(count_key) >= most or self.is_full:
                return
            id = keys.waiting_id(key)
            if self._delete(key) and (job := self._held_job(id)) and not self._get(keys.unmet_key(id)):
                if limit and limit.gate(job) == gate and not job.due_at:
                    self._at_most[count_key] = limit.most
                    self._return_permit(id)
                    self._give_permit(id, gate)
                if keys.job_key(id) in self._changes:
                    self._move_on(id, job, len(self._changes))
                else:
                    self._release(id, job)

    def _places_in_line(self, name: str) -> dict[str, list[bytes]]:
        if name not in self._places:
            places = self._places[name] = {}
            for key, _, _ in self._view.scan(start := keys.lines_of(name), prefix_end(start)):
                places.setdefault(keys.waiting_id(key), []).append(key)
        return self._places[name]

    def _give_permit(self, id: str, gate: str) -> None:
        self._changes[keys.permit_key(id)] = ledger.encode(gate)
        self._adds[keys.permits_key(gate)] += 1

    def _return_permit(self, id: str) -> bool:
        if permit := self._peek(keys.permit_key(id)) and self._delete(keys.permit_key(id)):
            self._adds[keys.permits_key(gate := ledger.decode(permit[0], str))] -= 1
            self.open(gate)
        return permit is not None

    # Reading, through this commit's own changes

    def _limit(self, name: str) -> Limit | None:
        if name not in self._limits:
            self.count_running(name)
        return self._limits[name]

    def _held_job(self, id: str) -> JobRecord | None:
        job = self.find(id)
        is_held = job and job.state == "pending" and not self._get(keys.waiting_key(job.lane, id))
        return job if is_held and not self._get(keys.running_key(id)) else None

    def _has_ended(self, id: str, job: JobRecord) -> bool:
        is_claimed = job.state == "cancelled" and bool(self._get(keys.running_key(id)))
        return allows(job.stage(is_claimed), Move.RELY)

    def _is_straggling(self, id: str, job: JobRecord) -> bool:
        """A mark is taken before its job ends, so no commit need expect it to be absent."""
        return job.state != "done" and bool(self._peek(keys.straggler_key(id)))

    def _count(self, key: bytes) -> int:
        return self._stored_count(key) + self._adds[key]

    def _stored_count(self, key: bytes) -> int:
        return ledger.decode(found[0], int) if (found := self._peek(key)) else 0

    def _delete(self, key: bytes) -> Entry | None:
        if found := self._get(key):
            self._changes[key] = None
        return found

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


def _with_whole_numbers(value: object) -> object:
    """So that 1.0 is spelled as 1 is."""
    if isinstance(value, dict):
        return {name: _with_whole_numbers(item) for name, item in value.items()}
    if isinstance(value, list):
        return list(map(_with_whole_numbers, value))
    return int(Decimal(repr(value))) if isinstance(value, float) and value.is_integer() else value


def _objection(id: str, job: JobRecord | None, when: str) -> str | None:
    """Why a dependency that has ended, or has been pruned since it did, stops the jobs that wait for it."""
    if when == "ended" or (job and job.state == "done"):
        return None
    return f"It needs {id!r} to be done, which " + (f"ended as {job.state}." if job else "has been pruned.")


def decode_limit(record: Entry | None) -> Limit | None:
    """A limit that was lifted leaves `null`, which tells it from one that a recovery lost."""
    return ledger.decode(record[0], Limit) if record and record[0] != b"null" else None


def limit_of(state: State, name: str) -> Limit | None:
    return (limit := decode_limit(state.get(keys.limit_key(name)))) and replace(limit, is_new=False)


def leave_to_run(view: LocalView, id: str) -> list[Expectation] | None:
    job = ledger.load(view, id)
    return None if job is None else HoldsEdit(view, 0).leave_to(Move.START, id, job.stored)


def awaited_by(view: LocalView, id: str) -> list[str]:
    """The job's dependencies that have not ended."""
    edit = HoldsEdit(view, 0)
    return edit._awaited(job)[0] if (job := edit.find(id)) else []


def released_by(completion: Request) -> Iterator[tuple[bytes, JobEntry]]:
    """The other jobs that a completion makes due, each with its key in the waiting line."""
    written = dict(zip(completion.writes.keys, completion.writes.values, strict=True))
    for key, value in written.items():
        if value and key.startswith(keys.WAITING) and keys.running_key(other := keys.waiting_id(key)) not in written:
            job = ledger.decode(written[keys.job_key(other)] or b"", JobRecord)
            if job.due_at is None and not (job.failed_on or job.is_hook):  # this runner may be at fault
                yield key, JobEntry(other, job, 0)


def ties_of(state: State, id: str) -> Iterator[bytes]:
    start = keys.permit_key(id)
    return (key for key, _, _ in state.scan(start, prefix_end(start)))


def is_contention(conflict: Conflict, request: Request) -> bool:
    """Another commit took or released a hold first. A new plan may look the same, and yet succeed."""
    if not (conflict.key and conflict.key.startswith(show_key(keys.HOLDS))):
        return False
    return conflict.key.encode() not in request.reads()  # a user's key may be shown just as one of ours is
