"""One real process as its script sees it: a recorded database, and loops that go on through errors."""

import asyncio
import copy
import logging
import math
import re
import time
import traceback
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any, TypeVar

import msgspec

from bucketlog import aio, errors
from bucketlog.bucket.interface import Bucket
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.chaos.files import Entry, EventFile, Problem, Tally, event_path
from bucketlog_lab.fleet.hosts import Start
from bucketlog_lab.simulation.client import Caller

T = TypeVar("T")
Activity = Callable[["Client"], Awaitable[object]]

REPAIR = "repairs of a local copy"
_PATIENCE_S = 120.0  # once faults have stopped
_PARTICULARS = re.compile(r"\S*\d\S*")
_PASSING = errors.Unavailable, errors.OutcomeUnknown
_ANSWERS = errors.Conflict, errors.LeaseHeld, errors.LeaseLost, errors.HistoryGone


class Role(msgspec.Struct, kw_only=True):
    run: str
    process: str
    member: int
    checkout: str  # its name in the history, which changes with its disk
    path: str
    url: str
    out: str
    notices: str  # a folder in which members tell the harness and one another of their state
    script: str
    options: dict[str, Any]
    tuning: dict[str, Any]
    clock_offset_s: float
    start: Start
    keep: list[str] | None = None  # None for a full checkout


class Client(Caller):
    def __init__(self, role: Role) -> None:
        self.role = role
        self.member = role.member
        self.options = role.options
        self.file = EventFile(event_path(Path(role.out), role.run, role.process))
        self.note: Callable[[Entry], object] = self.file.write
        super().__init__(
            None,
            lambda event: self.note(event),
            name=role.process,
            checkout=role.checkout,
            max_staleness=None,
            clock=lambda: round(time.monotonic() + role.clock_offset_s, 5),  # further digits would not compress
        )
        self.rng = Random(f"{role.options['seed']} {role.member} {role.process.rpartition('.')[2]}")
        self.run_prefix = f"chaos/{role.run}/"
        self.prefix = f"{self.run_prefix}{role.member % role.options['teams']}/"
        self.env = Environment(Tuning(**role.tuning))
        self.new_bucket: Callable[[], Bucket] | None = None  # lets a script stand between the product and its client
        self.tolerated: tuple[type[errors.Error], ...] = _PASSING + _ANSWERS
        self.stopping = asyncio.Event()
        self.opened = asyncio.Event()
        for name in "bucketlog", "asyncio":
            logging.getLogger(name).addFilter(self._divert)

    def connection(self, timeout_s: float = 30.0) -> dict[str, Any]:
        options: dict[str, Any] = {"environment": self.env, "timeout": timeout_s}
        return options | ({"bucket": self.new_bucket()} if self.new_bucket else {})

    async def open(self, max_staleness: float | None = 5.0, timeout_s: float = 30.0, *, follow: bool = True) -> None:
        """As a service does when it starts. It joins only if it has never restored, and tries until it can."""
        self._max_staleness, role = max_staleness, self.role
        while not await self.try_open(timeout_s, follow=follow):
            with suppress(*self.tolerated), self.operation("join"):
                options = self.connection(timeout_s)
                await aio.join(role.url, role.path, on_demand=role.keep is not None, keep=role.keep or (), **options)
        self.opened.set()

    async def try_open(self, timeout_s: float, *, follow: bool) -> bool:
        for is_following in False, follow:  # one that follows would begin a restore of its own
            await self.close()
            try:
                self.db = await aio.open(
                    self.role.path, self._max_staleness, follow=is_following, **self.connection(timeout_s)
                )
                with suppress(errors.Corrupt):  # the next read repairs it, and that is counted
                    _ = self.db.position
            except errors.NotRestored:
                await self.close()
                return False
        return True

    async def close(self) -> None:
        db, self.db = self.db, None
        if db:
            await db.close()

    def twin(self, max_staleness: float | None = None) -> "Client":
        """For the same checkout through a second database, as for offline reads."""
        twin = copy.copy(self)
        twin.db, twin._max_staleness = None, max_staleness
        return twin

    def fail(self, rule: str, detail: str) -> None:
        self.note(Problem(rule, f"{self.name} on {self.role.checkout} at {self.elapsed_s():.1f} s: {detail}"))

    def tally(self, what: str, count: int = 1) -> None:
        self.note(Tally(what, count))

    def elapsed_s(self) -> float:
        return self.now() - self.role.start.at

    @contextmanager
    def going_on(self) -> Iterator[None]:
        """An error that faults can explain ends the block. Any other fails the run as well."""
        try:
            yield
        except self.tolerated:
            pass
        except Exception as error:
            if isinstance(error, errors.Unfinished) and isinstance(error.__cause__, self.tolerated):
                return
            rule = "groundless error" if isinstance(error, errors.Error) else "unexpected exception"
            self.fail(rule, f"{error!r}\n{''.join(traceback.format_tb(error.__traceback__, limit=-6))}")

    async def insist(self, work: Callable[[], Awaitable[T]], *also_passing: type[errors.Error]) -> T:
        """For what must succeed sooner or later."""
        give_up_at = self.now() + _PATIENCE_S
        while self.now() < give_up_at:
            with suppress(*_PASSING, *also_passing):
                return await work()
            await asyncio.sleep(0.1)
        return await work()

    async def rest(self, seconds: float = math.inf) -> bool:
        """False once the run is ending."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self.stopping.wait(), None if seconds == math.inf else max(0.001, seconds))
        return not self.stopping.is_set()

    async def repeat(self, weights: Mapping[Activity, float], gap_s: float) -> None:
        """Draw activities that begin, on average, `gap_s` apart, until the run ends. They never overlap."""
        due_at = max(self.now(), self.role.start.at)
        while await self.rest((due_at := due_at + self.rng.expovariate(1 / gap_s)) - self.now()):
            with self.going_on(), self.clear_of_losses():
                await self.rng.choices(list(weights), list(weights.values()))[0](self)
            due_at = max(due_at, self.now() - gap_s)

    def notice(self, name: str) -> Path:
        return Path(self.role.notices, name)

    @contextmanager
    def announcing(self, state: str) -> Iterator[None]:
        """Lets the harness aim a fault at this process."""
        (path := self.notice(f"{state}.{self.name}")).touch()
        try:
            yield
        finally:
            path.unlink(missing_ok=True)

    async def wait_for_notice(self, name: str) -> None:
        while not self.notice(name).exists() and await self.rest(0.2):
            pass

    def _divert(self, record: logging.LogRecord) -> bool:
        if record.name == "asyncio" and record.levelno >= logging.ERROR:
            self.fail("unexpected exception", logging.Formatter().format(record))
        elif "will be repaired" in record.getMessage():
            self.tally(f"{REPAIR}: {self.role.checkout}")
            if not self.options["endpoint"]:  # only an operator's power cut could have harmed it
                self.fail("groundless error", record.getMessage())
        elif record.levelno >= logging.WARNING:
            self.tally(f"warning: {_PARTICULARS.sub('_', record.getMessage()):.70}")
        return False
