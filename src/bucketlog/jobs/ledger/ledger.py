"""A job's records, and the commit that takes it from one state to the next. No I/O."""

import re
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from operator import attrgetter
from typing import Any, Final, TypeVar, cast

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from bucketlog.bucket.timekeeping import MARGIN_S
from bucketlog.errors import Corrupt, InvalidInput
from bucketlog.jobs.ledger import keys, states
from bucketlog.jobs.ledger.keys import Lane
from bucketlog.jobs.ledger.states import MOVES, STORED_AS, Move, Stage
from bucketlog.jobs.model import DEFAULT_KEEP_DAYS, MAX_ARGS_BYTES, Attempt, Job, JobState, Outcome, When
from bucketlog.local.view import LocalView
from bucketlog.protocol import records
from bucketlog.protocol.documents import decode_value, encode_value, require_commit_size
from bucketlog.protocol.proposals import TERMS, Expectation, Request
from bucketlog.protocol.records import Writes

T = TypeVar("T")

DAY_S: Final = 86_400.0
_AVOIDED_RUNNERS: Final = 5
_SHOWN_AS_STORED: Final = "after", "when", "reason", "submitted_by", "cancelled_by", "is_hook", "group", "superseded_by"


class JobRecord(Struct, frozen=True, omit_defaults=True):
    """A claim leaves it untouched, so "pending" here also stands for running."""

    name: str
    submitted_at: float
    args: msgspec.Raw = msgspec.Raw(b"null")
    state: JobState = "pending"
    queue: str | None = None
    priority: int | None = None
    due_at: float | None = None
    attempts: list[Attempt] = []
    excused: int = 0  # attempts before the last `retry`, which count against no limit
    keep_until: float | None = None
    spared: int = 0  # attempts since then that were stopped along with their runner, which do not count either
    after: list[str] = []
    when: When = "done"
    reason: str | None = None  # which dependency cancelled it
    ready_at: float | None = None  # when it was last retried, or freed from a hold
    after_submitted_at: list[float] = []  # of each dependency, since its id may be another job's once it is pruned
    is_written_off: bool = False
    delayed_at: float | None = None  # what `due_at` was counted from, unless that is `submitted_at`
    was_retried: bool = False  # by a person, after it had ended
    keep_days: float = DEFAULT_KEEP_DAYS  # that `keep_until` was worked out from
    submitted_by: str | None = None
    cancelled_by: str | None = None
    is_hook: bool = False
    group: str | None = None
    supersedes: bool = False  # its submission cancels its group's earlier jobs
    superseded_by: str | None = None

    @property
    def lane(self) -> keys.Lane:
        return self.name, self.queue, self.priority

    @property
    def delay_began_at(self) -> float:
        """0 for a retry that was stored before 0.2.0."""
        return self.delayed_at or (0 if self.attempts else self.submitted_at)

    @property
    def failed_on(self) -> list[str]:
        """The last few runners that it failed on, which its next attempt avoids."""
        return [it.runner for it in self.attempts if it.outcome in ("failed", "timeout")][-_AVOIDED_RUNNERS:]

    @property
    def waiting_since(self) -> float:
        """When a pending job last became ready, or will."""
        times = self.submitted_at, self.due_at, self.ready_at, *(each.ended_at for each in self.attempts)
        return max(filter(None, times))

    def is_member_of(self, group: str | None) -> bool:
        """Whether it can still run, with no retry by a person."""
        return self.group == group and self.stage() in (Stage.PENDING, Stage.LOST)

    def delayed(self, now: float, delay_s: float) -> "JobRecord":
        return replace(self, delayed_at=round(now, 3), due_at=round(now + delay_s, 3))

    def stage(self, is_claimed: bool = False) -> Stage:
        match self.state:
            case "pending" | "running":
                return Stage.RUNNING if is_claimed else Stage.PENDING
            case "cancelled":
                return Stage.STOPPING if is_claimed else Stage.SKIPPED if self.reason else Stage.CANCELLED
            case "lost":
                return Stage.WRITTEN_OFF if self.is_written_off else Stage.LOST
        return Stage.DONE if self.state == "done" else Stage.FAILED

    def moved(
        self, move: Move, now: float, keep_days: float = DEFAULT_KEEP_DAYS, *, is_claimed: bool = False
    ) -> "JobRecord":
        """The record after a move that its stage allows. A deleted job has no record, so this one stands for it."""
        stage = MOVES[self.stage(is_claimed)][move] or self.stage()
        reason = self.reason if stage is Stage.SKIPPED else None
        job = replace(self, reason=reason, is_written_off=stage is Stage.WRITTEN_OFF)
        if (state := STORED_AS[stage]) == self.state:
            return job
        if state != "pending":
            return job.ended(state, now, keep_days)
        job = replace(job, state=state, keep_until=None, cancelled_by=None, superseded_by=None)
        return replace(job, excused=len(job.attempts), spared=0, was_retried=True) if move is Move.RETRY else job

    def depends_on(self, index: int, other: "JobRecord") -> bool:
        """Whether the job that now has the id `after[index]` is the one that was meant."""
        if not self.after_submitted_at:  # as stored before 0.2.0
            return other.submitted_at <= self.submitted_at + MARGIN_S
        return other.submitted_at == self.after_submitted_at[index]

    def count(self, *outcomes: Outcome) -> int:
        return sum(attempt.outcome in outcomes for attempt in self.attempts[self.excused :])

    @property
    def attempts_used(self) -> int:
        return self.count("lost", "stopped") - self.spared

    def with_attempt(self, attempt: Attempt) -> "JobRecord":
        return replace(self, attempts=[*self.attempts, attempt], due_at=None, delayed_at=None)

    def abandoned(self, attempt: Attempt, claim: "JobClaim", now: float, last: Move) -> "JobRecord":
        """The record after an attempt with no verdict: pending again, unless it has used all of its `attempts`."""
        stored = self.with_attempt(attempt)
        is_last = stored.state == "pending" and stored.attempts_used >= claim.attempts
        return stored.moved(last if is_last else Move.HAND_BACK, now, claim.keep_days, is_claimed=True)

    def ended(self, state: JobState, now: float, keep_days: float = DEFAULT_KEEP_DAYS) -> "JobRecord":
        due_at = None if self.attempts else self.due_at  # a retry still waits for the delay that it was submitted with
        keep_until = round(now + keep_days * DAY_S, 3)
        return replace(self, state=state, due_at=due_at, keep_until=keep_until, keep_days=float(keep_days))


class JobClaim(Struct, frozen=True, array_like=True, gc=False):
    """A runner's claim on a job. It has the definition's limits, so anyone can settle the job of a lost runner."""

    runner: str
    capabilities: str
    started_at: float
    attempts: int
    keep_days: float
    first_generation: int = 0  # the one that the job was given; 0 if that is still the claim's version
    queue: str | None = None
    priority: int | None = None
    shares_output: bool = False

    def attempt(self, outcome: Outcome, ended_at: float | None, **details: Any) -> Attempt:
        ended_at = ended_at and round(max(ended_at, self.started_at), 3)
        details |= {"queue": self.queue, "priority": self.priority}
        details.setdefault("is_output_late", self.shares_output and outcome != "running")
        return Attempt(self.runner, self.first_generation, self.started_at, ended_at, outcome, **details)


class JobEntry(Struct, frozen=True):
    """One job at one position."""

    id: str
    stored: JobRecord
    version: int
    claim: JobClaim | None = None
    generation: int = 0
    grant: bytes | None = None  # its record; a claim whose grant has closed is an orphan

    @property
    def is_held(self) -> bool:
        return self.grant is not None

    def unchanged(self) -> list[Expectation]:
        return [(keys.job_key(self.id), self.version), (keys.running_key(self.id), self.generation)]

    def settled(self, now: float) -> JobRecord:
        """The record with an orphaned claim accounted for, whether or not a runner has committed that yet."""
        if self.claim and not self.is_held:
            attempt = self.claim.attempt("lost", now, error="Its lease ended before it finished.")
            from bucketlog.jobs.cron import slot_of  # it loads libraries that most commands do without

            # A schedule writes off only its newest slot, and could not find an older one that was retried and lost.
            was_retried = self.stored.was_retried or self.stored.excused > 0  # 0.3.0 stores only the latter
            is_retried_slot = was_retried and slot_of(self.stored.name, self.id) is not None
            return self.stored.abandoned(attempt, self.claim, now, Move.GIVE_UP if is_retried_slot else Move.LOSE)
        return self.stored

    def moved(self, move: Move, now: float) -> JobRecord:
        """The record after a person's move. Raises `Conflict` if its stage allows none such."""
        job = self.settled(now)
        states.require(self.id, job.stage(self.is_held), move)
        return job.moved(move, now, is_claimed=self.is_held)

    def show(self, now: float) -> Job:
        """The job as its own records show it. `Survey.explained` adds what only the rest of the ledger can."""
        job = self.settled(now)
        state, attempts = job.state, job.attempts
        if self.claim and self.is_held:
            state = "running" if state == "pending" else state
            attempts = [*attempts, self.claim.attempt("running", None)]
        args, commit = decode_value(job.args), max(self.version, self.generation)
        queue, priority = job.queue, job.priority
        if attempts and state != "pending":
            queue, priority = queue or attempts[-1].queue, attempts[-1].priority if priority is None else priority
        terms = queue, priority, job.submitted_at, job.due_at if job.state == "pending" else None
        as_stored = {field: getattr(job, field) for field in _SHOWN_AS_STORED}
        return Job(self.id, job.name, args, state, *terms, commit, attempts, **as_stored)


def identity(record: bytes) -> bytes:
    """A job's name and date, with which its record starts through every change of its state."""
    return cast(re.Match[bytes], re.match(rb'.*?"submitted_at":[^,}]+', record))[0]


def encode(value: object) -> bytes:
    return msgspec.json.encode(value)


def encode_args(args: object) -> msgspec.Raw:
    encoded = encode_value(args, "args")
    if len(encoded) > MAX_ARGS_BYTES:
        raise InvalidInput(
            f"A job's arguments have {len(encoded):,} bytes; the limit is {MAX_ARGS_BYTES:,}. "
            "Put them in a record, and pass its key."
        )
    return msgspec.Raw(encoded)


def decode(value: bytes, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(value, type=shape)
    except msgspec.DecodeError as error:
        raise Corrupt(f"a record of the job ledger makes no sense: {error}") from None


def load(state: records.State, id: str) -> JobEntry | None:
    found = state.get(keys.job_key(id))
    return found and entry_of(state, id, decode(found[0], JobRecord), found[1])


def fetch_together(view: LocalView, ids: Iterable[str]) -> None:
    """Fetches those jobs at once, so that a checkout on demand does not wait for the bucket for each."""
    if not view.is_whole:
        view.get_many(sorted(set(map(keys.job_key, ids))))


def load_all(view: LocalView, ids: Iterable[str]) -> Iterator[JobEntry]:
    """Those that the ledger holds."""
    fetch_together(view, ids := list(ids))
    return filter(None, (load(view, id) for id in ids))


def entry_of(state: records.State, id: str, stored: JobRecord, version: int) -> JobEntry:
    if stored.state not in ("pending", "cancelled") or (running := state.get(keys.running_key(id))) is None:
        return JobEntry(id, stored, version)
    claim, generation, grant = decode(running[0], JobClaim), running[1], state.get(keys.grant_key(id))
    claim = replace(claim, first_generation=claim.first_generation or generation)
    return JobEntry(id, stored, version, claim, generation, grant[0] if grant and grant[1] == generation else None)


def store(id: str, stored: JobRecord, sequence: int = 0) -> dict[bytes, bytes | None]:
    """The writes that put an unclaimed job in the ledger. `sequence` orders the jobs of one commit."""
    changes = {keys.job_key(id): encode(stored), **membership(id, stored)}
    if stored.state == "pending":
        avoided = [tag for runner in stored.failed_on for tag in keys.tags_of(runner)]
        times = (stored.due_at, stored.delay_began_at) if stored.due_at else (0, 0) if avoided else (0,)
        changes[keys.waiting_key(stored.lane, id)] = encode((*times, *avoided, sequence))
    return changes


def membership(id: str, stored: JobRecord) -> dict[bytes, bytes | None]:
    """It goes with each write of a job's record."""
    if stored.group is None:
        return {}
    return {keys.member_key(stored.group, id): b"null" if stored.is_member_of(stored.group) else None}


def transition(entry: JobEntry, stored: JobRecord, message: str) -> Request:
    """Replace the job and end any claim, if it is still as in `entry`. The caller closes its grant."""
    changes: dict[bytes, bytes | None] = {}
    if entry.claim:
        changes[keys.running_key(entry.id)] = None
    elif entry.stored.state == "pending":
        changes[keys.waiting_key(entry.stored.lane, entry.id)] = None
    return Request(writes_of(changes | store(entry.id, stored)), expect=entry.unchanged(), message=message)


def writes_of(changes: Mapping[bytes, bytes | None]) -> Writes:
    return Writes(list(changes), list(changes.values()))


def joined(*requests: Request) -> Request:
    """All in one commit. They must change different keys, and only the first may have more than writes and terms."""

    def every(field: str) -> list[Any]:
        return [item for each in requests for item in attrgetter(field)(each)]

    lists = {field: every(field) for field in (*TERMS, "uses", "submits")}
    message = next((each.message for each in requests if each.message), "")
    return replace(requests[0], writes=Writes(every("writes.keys"), every("writes.values")), message=message, **lists)


def in_one_commit(requests: Iterable[Request | None], message: str) -> Request | None:
    """None if they write nothing."""
    request = joined(Request(message=message), *filter(None, requests))
    require_commit_size(len(request.writes.keys), request.writes.size())
    return request if request.writes.keys else None


class Capabilities(Struct, frozen=True, dict=True, omit_defaults=True):
    """What a runner can do. Runners that are alike share one record of it, and refer to it by a hash."""

    jobs: dict[str, str]  # each defined name, with its usual queue
    queues: list[str]

    def can_do(self, lane: Lane) -> bool:
        return lane[0] in self.jobs and self.queue_of(lane) in self.queues

    def queue_of(self, lane: Lane) -> str:
        name, queue, _ = lane
        return queue or self.jobs[name]

    @cached_property
    def hash(self) -> str:
        return xxh3_64_hexdigest(encode(self))
