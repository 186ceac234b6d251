"""One `work` call: it watches the board, and starts claims and chores when their turn comes."""

import asyncio
import math
import os
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

from bucketlog.bucket.client import Retry
from bucketlog.checkout import CLOSED, Checkout, LocalView, crowd_delay_s
from bucketlog.errors import Conflict, Corrupt, DiskError, Error, InvalidInput, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.jobs import keys, ledger, output
from bucketlog.jobs.attempt import Attempts
from bucketlog.jobs.board import Board
from bucketlog.jobs.chores import Chores, JobChore
from bucketlog.jobs.definitions import CONFIG_NAME, JobDefinition, JobFunction, gather_definitions
from bucketlog.jobs.execution import Executor
from bucketlog.jobs.ledger import Capabilities
from bucketlog.jobs.matching import ClaimTiming, offers
from bucketlog.jobs.model import DEFAULT_QUEUE, WorkControl, WorkEvent, WorkReport, require_label, require_number
from bucketlog.jobs.readiness import Readiness
from bucketlog.jobs.reporter import Reporter
from bucketlog.leases.grants import DEFAULT_TTL_S, JOB_LEASES, RECOVERY, Grant, require_ttl
from bucketlog.leases.sweeper import Sweeper
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import show_key
from bucketlog.tasks import stop

_CLAIM_ALLOWANCE_S: Final = 0.5
_LEAVING_TIMEOUT_S: Final = 5.0
_LONGEST_NAP_S: Final = 5.0
_JOINING, _POLLING, _LOOKING = b"joining", b"polling", b"looking again"
MAX_CONCURRENCY: Final = 1000


async def work(
    checkout: Checkout,
    functions: Mapping[str, JobFunction | JobDefinition],
    *,
    async_in_threads: bool,
    concurrency: int = 1,
    ttl: float = DEFAULT_TTL_S,
    until_idle: bool = False,
    queues: Iterable[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    control: WorkControl | None = None,
    on_event: Callable[[WorkEvent], object] | None = None,
) -> WorkReport:
    require_number(concurrency, "concurrency", 1, MAX_CONCURRENCY, whole=True)
    path = checkout.folder.parent / CONFIG_NAME if config is None else Path(config).absolute()
    definitions = gather_definitions(path, functions, must_exist=config is not None)
    if isinstance(queues, str):
        raise InvalidInput(f"`queues` must be a list, such as [{queues!r}].")
    served = sorted({require_label(queue, "queue") for queue in queues or [DEFAULT_QUEUE]})
    skills = Capabilities({name: definitions[name].queue for name in sorted(definitions)}, served)
    control = control or WorkControl()

    name = f"{checkout.env.author()}/{checkout.env.random.randbytes(4).hex()}"
    executor = Executor(checkout, async_in_threads)
    reporter = Reporter(checkout, on_event, calls_on_loop=not async_in_threads)
    readiness = Readiness(checkout, definitions, skills, reporter)
    attempts = Attempts(checkout, name, definitions, readiness, require_ttl(ttl), executor, control, reporter)
    seats = [keys.seat_key(name, number) for number in range(concurrency)]

    def on_expiry(view: LocalView, grant: Grant) -> Request | None:
        if not grant.name.startswith(JOB_LEASES):
            return None
        return ledger.taking_back(
            ledger.load(view, grant.name.removeprefix(JOB_LEASES)), checkout.client.clock.latest()
        )

    await checkout.sync()
    checkout.follow()
    runner = Runner(checkout, definitions, readiness, seats, attempts, control, reporter)
    sweeping = checkout.in_background(Sweeper(checkout, on_expiry, runner.sees_running_jobs).run())
    tidying = checkout.in_background(output.keep_deleting_local(checkout))
    running = checkout.in_background(runner.run(until_idle))
    try:
        await asyncio.wait([running])
        if running.cancelled():
            raise Error(CLOSED)
        running.result()
    finally:
        await stop(running, sweeping, tidying)
        attempts.close()
    return await reporter.finish()


class Runner:
    def __init__(
        self,
        checkout: Checkout,
        definitions: Mapping[str, JobDefinition],
        readiness: Readiness,
        seats: Sequence[bytes],
        attempts: Attempts,
        control: WorkControl,
        reporter: Reporter,
    ) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._readiness = readiness
        self._reporter = reporter
        self._seats = seats
        self._attempts = attempts
        self._control = control
        self._board = Board(readiness.skills, {name: job.priority for name, job in definitions.items()})
        self._chores = Chores(checkout, self._board, definitions, reporter)
        self._tasks: dict[object, asyncio.Task[None]] = {}  # by seat or by purpose: one at a time of each
        self._failure: BaseException | None = None
        self._confirmed_at = self._in_touch_since = self._env.now()
        self._joining: list[bytes] = []  # seats whose entry into the line may be on its way

    def sees_running_jobs(self) -> bool:
        return len(self._board.running) > len(self._board.orphans)

    async def run(self, until_idle: bool) -> None:
        loop, changed = asyncio.get_running_loop(), self._checkout.changed

        def wake() -> None:
            loop.call_soon_threadsafe(changed.notify)

        self._control.listeners.append(wake)
        try:
            with self._checkout.watching():
                while (wake_at := self._step(until_idle)) is not None:
                    await changed.wait(min(wake_at - self._env.now(), _LONGEST_NAP_S))
        finally:
            self._control.listeners.remove(wake)
            await stop(*self._tasks.values())
            with suppress(Error):  # others remove the seats of a runner that could not
                await self._leave_line()

    def _step(self, until_idle: bool) -> float | None:
        """Start whatever is due. Returns when to look again, or None to end."""
        if failure := self._failure or self._reporter.failure:
            raise failure
        if (error := self._checkout.health.error) and not isinstance(error, DiskError | Corrupt):
            raise error
        self._attempts.interrupt_as_needed()
        if self._control.is_draining:
            if self._tasks.keys().isdisjoint(self._seats):
                return None
            self._start(b"leaving", self._leave_line_once)
            return math.inf
        try:
            timing = self._catch_up()
        except Corrupt as error:
            self._checkout.note_damage(error)
            return math.inf
        chores = list(self._chores.upcoming(timing.now))
        is_busy = self._board.has_work or any(chore.due_at <= timing.now for chore in chores)
        if until_idle and not is_busy and self._tasks.keys() <= {_JOINING, _POLLING, _LOOKING}:
            return None
        in_line, absent = self._free_seats()
        if absent or not self._board.lists_skills(self._board.skills.hash):
            self._start(_JOINING, self._join_line)
        wake_at = self._board.next_due_at - self._checkout.client.clock.earliest() + timing.now
        if self._readiness.look_again_at <= timing.now:
            self._start(_LOOKING, self._readiness.look_again)
        else:
            wake_at = min(wake_at, self._readiness.look_again_at)
        for offer in offers(self._board, set(in_line), timing, self._env.random.random()):
            if self._has_come(offer.at, timing):
                self._start(offer.seat, self._attempts.make, offer)
            elif offer.at > timing.now:
                wake_at = min(wake_at, offer.at)
        for chore in chores:
            at = chore.due_at if chore.due_at > timing.now else self._turn_at(chore, timing)
            if at > timing.now:
                wake_at = min(wake_at, at)
            elif self._has_come(at, timing):
                self._start(chore.do, chore.do)
        return wake_at

    def _free_seats(self) -> tuple[list[bytes], list[bytes]]:
        """Those that stand in line with the skills that this runner now has, and the others."""
        hash, in_line, absent = ledger.encode(self._board.skills.hash), list[bytes](), list[bytes]()
        for seat in self._seats:
            if seat not in self._tasks and not self._attempts.occupies(seat):
                place = self._board.seats.get(seat)
                (in_line if place and place[0] == hash else absent).append(seat)
        return in_line, absent

    def _catch_up(self) -> ClaimTiming:
        checkout, now = self._checkout, self._env.now()
        health, status = checkout.health, checkout.status()
        if self._board.skills is not self._readiness.skills:
            self._board.change_skills(self._readiness.skills)
        self._board.passed_over = self._attempts.unleased_ids()
        self._board.catch_up(checkout, now)
        self._board.release_due(checkout.client.clock.earliest(), now)
        poll_s, crowd = (health.header.poll_s, health.header.combining.crowd) if health.header else (1.0, 0)
        patience_s = (poll_s + _CLAIM_ALLOWANCE_S + 2 * crowd_delay_s(crowd, poll_s)) * health.slowdown
        if now - self._confirmed_at > 2 * patience_s:
            self._in_touch_since = now
        self._confirmed_at = max(health.confirmed_at, (status and status.confirmed_at) or -math.inf)
        return ClaimTiming(now, patience_s, self._in_touch_since)

    def _has_come(self, turn_at: float, timing: ClaimTiming) -> bool:
        """Only a head read after the turn came shows that those ahead let it pass."""
        if self._confirmed_at < turn_at <= timing.now:
            self._start(_POLLING, self._checkout.sync)
        return turn_at <= self._confirmed_at

    def _turn_at(self, chore: JobChore, timing: ClaimTiming) -> float:
        ahead: list[bytes] = []
        is_able: dict[bytes, bool] = {}
        for seat, hash in self._places():
            if keys.runner_of(seat) == keys.runner_of(self._seats[0]):
                return timing.turn_at(chore.due_at, ahead)
            if hash not in is_able:
                skills = self._board.skills_of(hash)
                is_able[hash] = skills is not None and (skills is self._board.skills or chore.suits(skills))
            if is_able[hash]:
                ahead.append(seat)
        return math.inf

    def _places(self) -> Iterator[tuple[bytes, bytes]]:
        """Idle runners come first for chores, and then busy ones."""
        for seat, (hash, _) in self._board.seats.items():
            yield seat, hash
        for stored in self._board.running.values():
            claim = ledger.decode(stored, ledger.JobClaim)
            yield keys.seat_key(claim.runner, 0), ledger.encode(claim.skills)

    async def _join_line(self) -> None:
        _, absent = self._free_seats()
        changes: dict[bytes, bytes | None] = dict.fromkeys(absent, ledger.encode(self._board.skills.hash))
        expect = []
        if not self._board.lists_skills(self._board.skills.hash):
            # A fleet that starts together writes this large record once, and the others try again without it.
            key = keys.SKILLS + self._board.skills.hash.encode()
            changes[key], expect = ledger.encode(self._board.skills), [(key, 0)]
        self._joining = absent
        with suppress(Conflict):
            await self._checkout.commit(Request(ledger.writes_of(changes), expect=expect, message="runner is free"))
        self._joining = []

    async def _leave_line_once(self) -> None:
        """While it drains, jobs must not wait for its free seats."""
        await self._leave_line()
        await asyncio.Future()

    async def _leave_line(self) -> None:
        seats = await self._checkout.read(lambda view: [seat for seat in self._seats if view.get(seat)], None)
        if seats := seats + self._joining:
            request = Request(ledger.writes_of(dict.fromkeys(seats)), message="runner leaves")
            await self._checkout.commit(request, timeout_s=_LEAVING_TIMEOUT_S)

    def _start(self, purpose: object, work: Callable[..., Coroutine[Any, Any, Any]], *arguments: object) -> None:
        if purpose not in self._tasks:
            self._tasks[purpose] = asyncio.create_task(self._supervise(purpose, work, arguments))

    async def _supervise(
        self, purpose: object, work: Callable[..., Coroutine[Any, Any, Any]], arguments: Sequence[object]
    ) -> None:
        """Whatever was refused or lost is still on the board, so the next step tries it again."""
        try:
            await work(*arguments)
        except Conflict as conflict:
            is_recovering = conflict.key == show_key(RECOVERY)
            await Retry(self._env).pause(first_s=4.0 if is_recovering else 0.1)
        except (Unavailable, OutcomeUnknown, LeaseLost, Corrupt, DiskError) as error:
            self._reporter.warn(str(error))
            await Retry(self._env).pause(first_s=2.0)
        except Exception as error:
            self._failure = error
        finally:
            del self._tasks[purpose]
            self._checkout.changed.notify()
