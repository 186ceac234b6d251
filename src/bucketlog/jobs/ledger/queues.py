"""Where pending jobs wait and why, which machines stand aside, and the orders that pause a queue or a machine."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache, cached_property
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.jobs.ledger import keys, ledger, routes
from bucketlog.jobs.ledger.holds import awaited_by, limit_of
from bucketlog.jobs.ledger.keys import Lane
from bucketlog.jobs.ledger.ledger import Capabilities, JobClaim, JobEntry
from bucketlog.jobs.ledger.listing import failures
from bucketlog.jobs.ledger.track_records import STREAK, TrackRecords, Work, began_at, next_try_at
from bucketlog.jobs.model import DEFAULT_QUEUE, Aside, Job, Queue
from bucketlog.leases.grants import MAX_TTL_S, is_recovering
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Row, prefix_end

_IDS_IN_A_REASON: Final = 3
_HOLDS: Final = keys.UNMET, keys.LINES, keys.DELAYS


def pausing(queue: str, is_paused: bool, view: LocalView) -> Request | None:
    if bool(view.get(key := keys.pause_key(queue))) == is_paused:
        return None
    message = f"{'pause' if is_paused else 'resume'} queue {queue}"
    return Request(ledger.writes_of({key: b"null" if is_paused else None}), message=message)


class Halt(Struct, frozen=True):
    by: str
    at: float
    why: str


def halting(machine: str, halt: Halt | None, view: LocalView) -> Request | None:
    """None resumes it. A second pause may give another reason."""
    stored = view.get(key := keys.halt_key(machine))
    before = stored and ledger.decode(stored[0], Halt)
    if bool(before) == bool(halt) and not (before and halt and halt.why not in ("", before.why)):
        return None
    message = f"{'pause' if halt else 'resume'} runner {machine}"
    return Request(ledger.writes_of({key: ledger.encode(halt) if halt else None}), message=message)


def forgiving(machine: str, view: LocalView) -> Request:
    tracks = (key for key, _, _ in view.scan(keys.TRACKS, prefix_end(keys.TRACKS)))
    return Request(ledger.writes_of({key: None for key in tracks if keys.parse_track(key)[1] == machine}))


class Survey:
    """The runners and queues that the ledger shows at one position. A dead runner shows until others notice."""

    def __init__(self, view: LocalView, now: float) -> None:
        self._view, self._now = view, now
        self._runner_reasons: dict[Lane, str] = {}
        self._routes: dict[str, str | None] = {}

    @cached_property
    def claims(self) -> dict[str, JobClaim]:
        """By the job's id."""
        return {key.decode(): ledger.decode(value, JobClaim) for key, value, _ in self._under(keys.RUNNING)}

    @cached_property
    def runners(self) -> dict[str, str]:
        """The hash of each one's capabilities."""
        return {claim.runner: claim.capabilities for claim in self.claims.values()} | self._idle

    @cached_property
    def _idle(self) -> dict[str, str]:
        return {keys.runner_of(slot).decode(): ledger.decode(hash, str) for slot, hash, _ in self._under(keys.IDLE)}

    @cached_property
    def _present(self) -> list[Capabilities]:
        return [self.capabilities[hash] for hash in set(self.runners.values()) if hash in self.capabilities]

    @cached_property
    def _tracks(self) -> TrackRecords:
        return TrackRecords.of(self._view)

    @cached_property
    def capabilities(self) -> dict[str, Capabilities]:
        """By hash, newest first."""
        rows = sorted(self._under(keys.CAPABILITIES), key=lambda row: -row[2])
        return {hash.decode(): ledger.decode(value, Capabilities) for hash, value, _ in rows}

    def explained(self, job: Job) -> Job:
        """With its name's queue if it has no other, and the reason why it is pending."""
        job = replace(job, queue=job.queue or self.route_of(job.name))
        return replace(job, reason=self._reason(job)) if job.state == "pending" else job

    def route_of(self, name: str) -> str | None:
        if name not in self._routes:
            self._routes[name] = routes.queue_of(self._view, name, self.capabilities.values())
        return self._routes[name]

    def is_served(self, lane: Lane) -> bool:
        """Whether a runner that is up could do its jobs, however busy that is."""
        return any(each.can_do(lane) for each in self._present)

    def held(self) -> Iterator[JobEntry]:
        """The pending jobs that runners cannot see. A hold may have outlived its job."""
        ids = {key.rpartition(b"\x00")[2].decode() for prefix in _HOLDS for key, _, _ in self._under(prefix)}
        pending = (job for job in ledger.load_all(self._view, ids) if job.stored.state == "pending" and not job.claim)
        return (job for job in pending if not self._view.get(keys.waiting_key(job.stored.lane, job.id)))

    def queues(self) -> list[Queue]:
        counts: dict[str, Counter[str]] = defaultdict(Counter)
        oldest: dict[bytes, tuple[int, str]] = {}  # by lane: the version and id of its first job that is due
        for key, value, version in self._under(keys.WAITING):
            lane, _, id = key.partition(b"\x00")
            is_due = value.startswith(b"[0,") or ledger.decode(value, list[float])[0] <= self._now
            counts[self._queue_of(keys.parse_lane(lane))]["ready" if is_due else "held"] += 1
            if is_due and (lane not in oldest or version < oldest[lane][0]):
                oldest[lane] = version, id.decode()
        running = ledger.load_all(self._view, self.claims)
        for kind, jobs in ("held", self.held()), ("running", running), ("failed", failures(self._view)):
            for job in jobs:
                counts[self._queue_of(job.stored.lane)][kind] += 1
        waits: dict[str, float] = defaultdict(float)
        for job in ledger.load_all(self._view, (id for _, id in oldest.values())):
            queue = self._queue_of(job.stored.lane)
            waits[queue] = max(waits[queue], round(self._now - job.stored.waiting_since, 3))
        for hash in self.runners.values():
            for queue in self.capabilities[hash].queues if hash in self.capabilities else ():
                counts[queue]["runners"] += 1
        paused = {key.decode() for key, _, _ in self._under(keys.PAUSES)}
        names = sorted(counts.keys() | paused)
        return [Queue(name, name in paused, waits[name], **counts[name]) for name in names]

    def asides(self, machine: str | None = None) -> list[Aside]:
        """Of that machine, or of all.

        One that keeps failing stands aside only if as many machines are sound as are failing. So jobs that fail
        everywhere bench nobody. If it is the only one, it also waits for the verdict of any that is busy elsewhere.
        """
        halts = ((key.decode(), ledger.decode(value, Halt)) for key, value, _ in self._under(keys.HALTS))
        found = [
            Aside(name, None, f"{it.by} paused it{f': {it.why}' if it.why else '.'}", it.at, by=it.by)
            for name, it in halts
            if machine in (None, name)
        ]
        evidence = cache(self._evidence)
        for (work, suspect), streak in self._tracks.suspects(self._now, machine).items():
            (failing, at_hand, last_failures), since = evidence(work), began_at(streak)
            unspoilt = {other for other, failed_at in last_failures.items() if failed_at < since} - {suspect}
            sound = (self._tracks.succeeded(work, self._now, since) | (unspoilt & at_hand)) - failing - {suspect}
            if len(sound) >= len(failing) + (suspect not in failing):
                reason = f"Its last {STREAK} failed, and other machines' do not. It tries one now and then."
            elif unspoilt and failing <= {suspect}:
                reason = f"Its last {STREAK} failed, and busy machines have yet to try. It tries one now and then."
            else:
                continue
            found.append(Aside(suspect, work[0], reason, streak[0], next_try_at(streak)))
        return sorted(found, key=lambda it: (it.machine, it.job or ""))

    def _evidence(self, work: Work) -> tuple[set[str], set[str], dict[str, int]]:
        """The machines that keep failing at it, those doing it or free to, and each other able one's last failure."""
        failing = self._tracks.failing(work, self._now)
        able = {hash for hash, it in self.capabilities.items() if it.can_do((*work, None))}
        free = [runner for runner, hash in self._idle.items() if hash in able]
        claims = ((id, keys.machine_of(it.runner)) for id, it in self.claims.items() if it.queue == work[1])
        ids = (id for id, machine in claims if machine not in failing)
        busy = [it.claim.runner for it in ledger.load_all(self._view, ids) if it.claim and it.stored.name == work[0]]
        at_hand = set(map(keys.machine_of, free + busy))
        others = (
            at_hand | {keys.machine_of(runner) for runner, hash in self.runners.items() if hash in able}
        ) - failing
        return failing, at_hand, {it: max(self._tracks.streak(work, it, self._now), default=0) for it in others}

    def _reason(self, job: Job) -> str:
        view, lane = self._view, (job.name, job.queue, job.priority)
        if ids := job.after and awaited_by(view, job.id):
            more = len(ids) - _IDS_IN_A_REASON
            named = ", ".join(map(repr, ids[:_IDS_IN_A_REASON])) + f" and {more:,} more" * (more > 0)
            return f"It waits for {named} to {'be done' if job.when == 'done' else 'end'}."
        if view.get(keys.unmet_key(job.id)):
            return "It waits for a runner to see that its dependencies have ended."
        if job.due_at and job.due_at > self._now:
            return f"It waits for its {'next retry' if job.attempts else 'delay'}, in {job.due_at - self._now:,.0f} s."
        if (limit := limit_of(view, job.name)) and not view.get(keys.permit_key(job.id)):
            group = f" for each {limit.by!r}" if limit.by else ""
            return f"It waits for its turn under the limit of {limit.most:,} at once{group}."
        if lane not in self._runner_reasons:
            self._runner_reasons[lane] = self._runner_reason(lane)
        return self._runner_reasons[lane]

    def _runner_reason(self, lane: Lane) -> str:
        queue = self._queue_of(lane)
        if self._view.get(keys.pause_key(queue)):
            return f"The queue {queue!r} is paused."
        if is_recovering(self._view):
            return f"The store was recovered, so a runner must first wait {MAX_TTL_S:g} s for earlier leases to end."
        if self.is_served(lane):
            return "It waits for a free runner."
        if any(lane[0] in each.jobs for each in self._present):
            return f"No runner that defines {lane[0]!r} serves the queue {queue!r}."
        up = set(map(keys.machine_of, self.runners))
        if aside := next((it for it in self.asides() if it.machine in up and it.job in (None, lane[0])), None):
            return f"No runner takes {lane[0]!r} just now, and {aside.machine} stands aside. {aside.reason}"
        return f"No runner that is up can start {lane[0]!r}."

    def _queue_of(self, lane: Lane) -> str:
        """One that was submitted without a queue has its name's."""
        return lane[1] or self.route_of(lane[0]) or DEFAULT_QUEUE

    def _under(self, prefix: bytes) -> Iterator[Row]:
        return ((key[len(prefix) :], value, at) for key, value, at in self._view.scan(prefix, prefix_end(prefix)))
