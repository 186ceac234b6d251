"""Gathers what `top` shows, and the counts of leases and jobs that the metrics share with it."""

import logging
import math
from collections import Counter, deque
from contextlib import suppress

from msgspec import Struct

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.results import LeaseInfo, Status
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.errors import Diverged, Error, Unavailable
from bucketlog.history.events import Commit
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.listing import latest_failures
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import Job
from bucketlog.leases.grants import open_grants
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import prefix_end, show_key

_KEPT = 100  # commits, jobs and errors
_RATE_WINDOW_S = 10.0
_LEASES_EVERY_S = 5.0  # listing them costs a request for each thousand
_FAILURES_EVERY_S = 15.0  # finding them reads the whole ledger
_JOB_KEYS = show_key(keys.JOB), show_key(keys.RUNNING)


class Trouble(Struct, frozen=True):
    time: float
    message: str


class Picture(Struct, frozen=True):
    """Lists are newest first. While the bucket is unreachable, `commits` are as last read, and `leases` unchecked."""

    time: float
    status: Status
    commits_per_s: float | None
    failed_requests: int
    commits: list[Commit]
    open_leases: dict[str, int]  # by kind, from the local copy
    leases: list[LeaseInfo]
    unfinished_jobs: dict[str, int]
    jobs: list[Job]  # those that changed lately
    errors: list[Trouble]


class Activity(logging.Handler):
    """As a log handler, it takes the warnings that would otherwise be printed over the screen."""

    def __init__(self, db: AsyncDatabase) -> None:
        super().__init__(logging.WARNING)
        self._db = db
        self._checkout = checkout_of(db)
        self._commits: list[Commit] = []
        self._commits_through = -1
        self._leases: list[LeaseInfo] = []
        self._leases_seen: tuple[float, dict[str, int]] = 0.0, {}  # when, and at which counts
        self._job_ids: list[str] = []
        self._failures_seen = -math.inf, -1  # when, and at which commit
        self._errors: dict[str, float] = {}
        self._samples: deque[tuple[float, int]] = deque()

    def emit(self, record: logging.LogRecord) -> None:
        self._note(record.getMessage(), self._checkout.clock.time())

    async def picture(self) -> Picture:
        client = self._checkout.client
        failures, status = client.failures, await self._db.status()
        open_leases = await self._checkout.read_as_is(count_leases)
        if status.problem:
            self._note(status.problem, client.time())
            grants = await self._checkout.read_as_is(open_grants)
            self._leases, self._leases_seen = [LeaseInfo.of(grant, None) for grant in grants], (-math.inf, {})
        else:
            try:
                await self._read_commits(status.commit)
                await self._read_leases(open_leases)
            except Error as error:
                self._note(str(error), client.time())
            if client.failures > failures:
                self._note(f"A request failed{client.reason()}.", client.time())
        unfinished, jobs = await self._checkout.read_as_is(self._read_jobs)
        self._note_failed([*jobs, *await self._read_failures(status.commit)])
        errors = [Trouble(time, message) for message, time in reversed(self._errors.items())]
        return Picture(
            time=client.time(),
            status=status,
            commits_per_s=self._rate(status.commit),
            failed_requests=client.failures,
            commits=self._commits,
            open_leases=open_leases,
            leases=self._leases,
            unfinished_jobs=unfinished,
            jobs=jobs,
            errors=errors,
        )

    async def _read_commits(self, newest: int) -> None:
        if newest <= self._commits_through:
            return
        fresh = []
        async for commit in self._db.log(limit=_KEPT, system=True, brief=True):
            if commit.commit <= self._commits_through:
                break
            fresh.append(commit)
        self._commits = [*fresh, *self._commits][:_KEPT]
        self._commits_through = max(newest, *(commit.commit for commit in self._commits[:1]), 0)
        changed = (change.key for commit in fresh for change in commit.system_changes)
        ids = [key.removeprefix(prefix) for key in changed for prefix in _JOB_KEYS if key.startswith(prefix)]
        self._job_ids = list(dict.fromkeys([*ids, *self._job_ids]))[:_KEPT]

    async def _read_leases(self, counts: dict[str, int]) -> None:
        now = self._checkout.env.now()
        if now - self._leases_seen[0] >= _LEASES_EVERY_S or counts != self._leases_seen[1]:
            self._leases = sorted(await self._db.leases(), key=lambda it: (it.state == "held", -it.generation))
            self._leases_seen = now, counts

    def _read_jobs(self, view: LocalView) -> tuple[dict[str, int], list[Job]]:
        survey = Survey(view, now := self._checkout.clock.time())
        jobs = [survey.explained(entry.show(now)) for id in self._job_ids if (entry := ledger.load(view, id))]
        return count_unfinished_jobs(view), jobs

    async def _read_failures(self, commit: int) -> list[Job]:
        """In a busy store, the newest commits soon show nothing of a job that failed."""
        now, (seen_at, seen_commit) = self._checkout.env.now(), self._failures_seen
        if commit == seen_commit or now - seen_at < _FAILURES_EVERY_S:
            return []
        self._failures_seen, time = (now, commit), self._checkout.clock.time()
        with suppress(Diverged, Unavailable):  # the status says so
            return await read_off_the_loop(self._checkout, lambda view: latest_failures(view, _KEPT, time), None)
        return []

    def _note_failed(self, jobs: list[Job]) -> None:
        now = self._checkout.clock.time()
        for job in jobs:
            for attempt in job.attempts[-1:]:
                if attempt.outcome in ("failed", "timeout", "lost") or job.state == "lost":
                    why = attempt.error or "it has used all of its `attempts`"
                    self._note(f"Job {job.id} ({job.name}): {attempt.outcome}, {why}", attempt.ended_at or now)

    def _note(self, message: str, time: float) -> None:
        self._errors[message] = time
        self._errors = dict(sorted(self._errors.items(), key=lambda error: error[1])[-_KEPT:])

    def _rate(self, commit: int) -> float | None:
        now, samples = self._checkout.env.now(), self._samples
        samples.append((now, commit))
        while len(samples) > 2 and now - samples[0][0] > _RATE_WINDOW_S:
            samples.popleft()
        return (commit - samples[0][1]) / (now - samples[0][0]) if len(samples) > 1 else None


def count_leases(view: LocalView) -> dict[str, int]:
    kinds = Counter(grant.name.partition("/")[0] for grant in open_grants(view))
    return {kind: kinds[kind] for kind in ("lock", "job", "upkeep")}


def count_unfinished_jobs(view: LocalView) -> dict[str, int]:
    held = sum(1 for _ in Survey(view, 0).held())
    return {"pending": _count(view, keys.WAITING) + held, "running": _count(view, keys.GRANTS)}


def _count(view: LocalView, prefix: bytes) -> int:
    return sum(len(batch[0]) for batch in view.batches(prefix, prefix_end(prefix)))
