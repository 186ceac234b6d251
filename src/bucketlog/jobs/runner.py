"""One `work` call: it watches the board, and starts claims and chores when their turn comes."""

import asyncio
import math
import os
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

from msgspec.structs import replace

from bucketlog.bucket.client import Retry
from bucketlog.checkout import CLOSED, Checkout, LocalView, turnaround_s
from bucketlog.errors import Conflict, Corrupt, DiskError, Error, InvalidInput, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.jobs import holds, keys, ledger, limits, output, roll_call
from bucketlog.jobs.attempt import LiveAttempt, Phase, RunnerParts
from bucketlog.jobs.board import Board
from bucketlog.jobs.chores import Chores, JobChore
from bucketlog.jobs.definitions import CONFIG_NAME, JobDefinition, JobFunction, gather_definitions
from bucketlog.jobs.execution import Executor
from bucketlog.jobs.ledger import JobEntry
from bucketlog.jobs.matching import ClaimTiming, Offer, is_lookout, may_stay_in_line, offers
from bucketlog.jobs.model import DEFAULT_QUEUE, WorkControl, WorkEvent, WorkReport, require_label, require_number
from bucketlog.jobs.readiness import Readiness
from bucketlog.jobs.reporter import Reporter
from bucketlog.leases.grants import DEFAULT_TTL_S, JOB_LEASES, Grant, Recovering, require_ttl
from bucketlog.leases.sweeper import Sweeper
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import version_of
from bucketlog.tasks import stop

_CLAIM_ALLOWANCE_S: Final = 0.5
_LEAVING_TIMEOUT_S: Final = 5.0
_LONGEST_NAP_S: Final = 5.0
_LOOKOUT_POLL_S: Final = 0.1
_JOINING, _POLLING, _LOOKING = b"joining", b"polling", b"looking again"
_LIMITING, _ANSWERING = b"limiting", b"answering"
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
    """Put a runner together, and run it until it is drained, stopped or, if asked, idle."""
    require_number(concurrency, "concurrency", 1, MAX_CONCURRENCY, whole=True)
    path = checkout.folder.parent / CONFIG_NAME if config is None else Path(config).absolute()
    definitions = gather_definitions(path, functions, must_exist=config is not None)
    if isinstance(queues, str):
        raise InvalidInput(f"`queues` must be a list, such as [{queues!r}].")
    served = sorted({require_label(queue, "queue") for queue in queues or [DEFAULT_QUEUE]})
    name = f"{checkout.env.author()}/{checkout.env.random.randbytes(4).hex()}"
    executor, reporter = Executor(checkout, async_in_threads), Reporter(checkout, on_event, not async_in_threads)
    readiness, control = Readiness(checkout, definitions, served, reporter), control or WorkControl()
    parts = RunnerParts(checkout, name, definitions, require_ttl(ttl), control, executor, reporter, readiness)

    def on_expiry(view: LocalView, grant: Grant) -> Request | None:
        entry = ledger.load(view, grant.name.removeprefix(JOB_LEASES)) if grant.name.startswith(JOB_LEASES) else None
        return ledger.taking_back(entry, checkout.client.clock.latest())

    await checkout.sync()
    await checkout.require_home()
    await limits.publish(checkout, definitions)
    checkout.follow()
    runner = Runner(parts, concurrency)
    sweeping = checkout.in_background(Sweeper(checkout, on_expiry, runner.sees_running_jobs).run())
    deleting = checkout.in_background(output.keep_deleting_local(checkout))
    running = checkout.in_background(runner.run(until_idle))
    try:
        await asyncio.wait([running])
        if running.cancelled():
            raise Error(CLOSED)
        running.result()
    finally:
        await stop(running, sweeping, deleting)
        executor.close()
    return await reporter.finish()


class Runner:
    """Keeps its free slots in line, and starts each claim and chore when its turn comes."""

    def __init__(self, parts: RunnerParts, concurrency: int) -> None:
        self._parts, self._checkout, self._env = parts, parts.checkout, parts.checkout.env
        self._readiness, self._reporter, self._control = parts.readiness, parts.reporter, parts.control
        self._slots = [keys.slot_key(parts.name, number) for number in range(concurrency)]
        self._attempts: list[LiveAttempt] = []
        self._board = Board(parts.readiness.capabilities, parts.definitions)
        self._chores = Chores(parts.checkout, self._board, parts.definitions, parts.reporter)
        self._tasks: dict[object, asyncio.Task[None]] = {}  # by slot or by purpose: one at a time of each
        self._failure: BaseException | None = None
        self._confirmed_at = self._in_touch_since = self._env.now()
        self._joining: list[bytes] = []  # slots whose entry into the line may be on its way
        self._answered = self._checkout.position.commit  # roll calls up to here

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
            for attempt in self._attempts:
                attempt.abandon()
            with suppress(Error):  # others remove the slots of a runner that could not
                await self._leave_line()

    def _step(self, until_idle: bool) -> float | None:
        """Start whatever is due. Returns when to look again, or None to end."""
        if failure := self._failure or self._reporter.failure:
            raise failure
        if (error := self._checkout.health.error) and not isinstance(error, DiskError | Corrupt):
            raise error
        if self._control.is_stopping:
            self._parts.stopping.set()
        self._attempts = [attempt for attempt in self._attempts if attempt.phase is not Phase.ENDED]
        for attempt in self._attempts:
            attempt.interrupt_as_needed()
        timing = None
        with self._checkout.noting_damage():
            timing = self._catch_up()
            self._heed_orders()
        if self._control.is_draining:
            if self._tasks.keys().isdisjoint(self._slots):
                return None
            self._start(b"leaving", self._leave_line_once)
            return math.inf
        if timing is None:
            return math.inf
        chores = list(self._chores.upcoming(timing.now))
        is_busy = self._board.has_work or any(chore.due_at <= timing.now for chore in chores)
        if until_idle and not is_busy and self._tasks.keys() <= {_JOINING, _POLLING, _LOOKING}:
            return None
        in_line, absent = self._free_slots()
        if absent or not self._board.lists_capabilities(self._board.capabilities.hash):
            self._start(_JOINING, self._join_line)
        wake_at = self._board.next_due_at - self._checkout.client.clock.earliest() + timing.now
        if self._readiness.look_again_at <= timing.now:
            self._start(_LOOKING, self._readiness.look_again)
        else:
            wake_at = min(wake_at, self._readiness.look_again_at)
        found, ask_again_at = offers(self._board, in_line, timing, self._env.random.random())
        wake_at = min(wake_at, ask_again_at)
        for offer in found:
            if self._has_come(offer.at, timing):
                self._start(offer.slot, self._work_from, offer)
            elif offer.at > timing.now:
                wake_at = min(wake_at, offer.at)
        if is_lookout(self._board, in_line) and self._checkout.health.slowdown == 1:
            if (poll_at := self._confirmed_at + _LOOKOUT_POLL_S) <= timing.now:
                self._start(_POLLING, self._checkout.sync)
            else:
                wake_at = min(wake_at, poll_at)
        for chore in chores:
            at = chore.due_at if chore.due_at > timing.now else self._turn_at(chore, timing)
            if at > timing.now:
                wake_at = min(wake_at, at)
            elif self._has_come(at, timing):
                self._start(chore.do, chore.do)
        return wake_at

    def _heed_orders(self) -> None:
        if not (orders := self._board.holds.orders):
            return
        name, control = self._parts.name, self._control
        if keys.drain_key(name) in orders and not control.is_draining:
            self._reporter.warn("This runner was told to drain, so it takes no more jobs.")
            control.drain()
        if (call := orders.get(keys.ROLL_CALL)) and call[1] > self._answered and _ANSWERING not in self._tasks:
            about = roll_call.Answer(name, self._board.capabilities.hash, len(self._slots), control.is_draining)
            self._answered = call[1]
            self._start(_ANSWERING, roll_call.answer, self._checkout, call, about)

    async def _work_from(self, offer: Offer) -> None:
        """Claim the job, and run it and each whose claim a completion carries."""
        attempt = await self._prepare(offer)
        await attempt.claim()
        await attempt.see_through(self._prepare_next)
        while attempt.successor:
            attempt = attempt.successor
            await attempt.see_through(self._prepare_next)

    async def _prepare_next(self, slot: bytes, completion: Request) -> LiveAttempt:
        timing = self._catch_up()
        if slot in completion.writes.keys:
            return await self._prepare_released(slot, completion)
        found, _ = offers(self._board, set(filter(self._is_in_line, [slot])), timing, self._env.random.random())
        if not (found and self._has_come(found[0].at, timing)):
            raise Conflict("No job is waiting for this slot.")
        return await self._prepare(found[0])

    async def _prepare_released(self, slot: bytes, completion: Request) -> LiveAttempt:
        """The next step of a pipeline, which spares it a poll and a commit. It must not overtake a job that is due."""
        board = self._board
        for key, entry in () if board.due_count else holds.released_by(completion):
            lane, name = entry.stored.lane, entry.stored.name
            is_open = board.capabilities.can_do(lane) and board.capabilities.queue_of(lane) not in board.holds.paused
            if is_open and await self._readiness.allows(name):
                waiting = replace(entry, version=version_of(self._checkout.view(), keys.job_key(entry.id)))
                leave = [each for each in completion.expect if each[0] == keys.limit_key(name)]
                return self._begin(Offer(slot, key, 0, -math.inf, []), waiting, leave, may_stay=False)
        raise Conflict("It lets no job start that this slot should take.")

    async def _prepare(self, offer: Offer) -> LiveAttempt:
        id, may_stay = keys.waiting_id(offer.job), may_stay_in_line(self._board, self._env.now())
        waiting, entry = await self._checkout.read(lambda view: (view.get(offer.job), ledger.load(view, id)), None)
        if not (waiting and waiting[1] == offer.version and entry and await self._readiness.allows(entry.stored.name)):
            raise Conflict(f"The job {id!r} is no longer waiting for this runner.")
        expect = await self._checkout.read(lambda view: holds.leave_to_run(view, id, entry.stored.name), None)
        return self._begin(offer, entry, expect, may_stay)

    def _begin(self, offer: Offer, entry: JobEntry, leave: list[Expectation] | None, may_stay: bool) -> LiveAttempt:
        """`leave` is what the claim expects of the job's limit, or None if it lacks a permit."""
        id, name, definition = entry.id, entry.stored.name, self._parts.definitions[entry.stored.name]
        if leave is None or (isinstance(definition.limit, int) and (keys.limit_key(name), 0) in leave):
            self._start(_LIMITING, limits.restore, self._checkout, name, definition)
            raise Conflict(f"The job {id!r} has no permit yet.")
        expect = [*leave, (keys.pause_key(self._board.capabilities.queue_of(entry.stored.lane)), 0)]
        if any(attempt.id == id and attempt.phase is not Phase.ENDED for attempt in self._attempts):
            raise Conflict(f"This runner is still busy with the job {id!r}.")
        self._attempts.append(attempt := LiveAttempt(self._parts, offer, entry, may_stay, expect))
        return attempt

    def _free_slots(self) -> tuple[set[bytes], list[bytes]]:
        """Those that stand in line, and the others."""
        taken = self._tasks.keys() | {attempt.slot for attempt in self._attempts}
        in_line = {slot for slot in self._slots if slot not in taken and self._is_in_line(slot)}
        return in_line, [slot for slot in self._slots if slot not in taken and slot not in in_line]

    def _is_in_line(self, slot: bytes) -> bool:
        """With the capabilities that this runner now has."""
        place = self._board.slots.get(slot)
        return place is not None and self._board.capabilities_of(place[0]) is self._board.capabilities

    def _catch_up(self) -> ClaimTiming:
        checkout, now = self._checkout, self._env.now()
        health, status = checkout.health, checkout.status()
        if self._board.capabilities is not self._readiness.capabilities:
            self._board.change_capabilities(self._readiness.capabilities)
        self._board.passed_over = {attempt.id for attempt in self._attempts if attempt.is_unleased}
        self._board.catch_up(checkout, now)
        self._board.release_due(checkout.client.clock.earliest(), now)
        poll_s, crowd = (health.header.poll_s, health.header.combining.crowd) if health.header else (1.0, 0)
        patience_s = (max(poll_s, health.pace_s) + _CLAIM_ALLOWANCE_S + 2 * turnaround_s(crowd)) * health.slowdown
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
        for slot, hash in self._places():
            if keys.runner_of(slot) == keys.runner_of(self._slots[0]):
                return timing.turn_at(chore.due_at, ahead)
            if hash not in is_able:
                other = self._board.capabilities_of(hash)
                is_able[hash] = other is not None and (other is self._board.capabilities or chore.suits(other))
            if is_able[hash]:
                if not ahead and timing.now < (second_turn_at := timing.turn_at(chore.due_at, [slot])):
                    return second_turn_at  # nobody else's comes sooner, so the rest of the line can wait till then
                ahead.append(slot)
        return math.inf

    def _places(self) -> Iterator[tuple[bytes, bytes]]:
        """Idle runners come first for chores, and then busy ones."""
        for slot, (hash, _) in self._board.slots.items():
            yield slot, hash
        for stored in self._board.running.values():
            claim = ledger.decode(stored, ledger.JobClaim)
            yield keys.slot_key(claim.runner, 0), ledger.encode(claim.capabilities)

    async def _join_line(self) -> None:
        _, absent = self._free_slots()
        changes: dict[bytes, bytes | None] = dict.fromkeys(absent, ledger.encode(self._board.capabilities.hash))
        expect = []
        if not self._board.lists_capabilities(self._board.capabilities.hash):
            # A fleet that starts together writes this large record once, and the others try again without it.
            key = keys.CAPABILITIES + self._board.capabilities.hash.encode()
            changes[key], expect = ledger.encode(self._board.capabilities), [(key, 0)]
        self._joining = absent
        with suppress(Conflict):
            await self._checkout.commit(Request(ledger.writes_of(changes), expect=expect, message="runner is free"))
        self._joining = []

    async def _leave_line_once(self) -> None:
        """While it drains, jobs must not wait for its free slots."""
        await self._leave_line()
        await asyncio.Future()

    async def _leave_line(self) -> None:
        slots = await self._checkout.read(lambda view: [slot for slot in self._slots if view.get(slot)], None)
        if slots := slots + self._joining:
            request = Request(ledger.writes_of(dict.fromkeys(slots)), message="runner leaves")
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
            await Retry(self._env).pause(first_s=4.0 if isinstance(conflict, Recovering) else 0.1)
        except (Unavailable, OutcomeUnknown, LeaseLost, Corrupt, DiskError) as error:
            self._reporter.warn(str(error))
            await Retry(self._env).pause(first_s=2.0)
        except Exception as error:
            self._failure = error
        finally:
            del self._tasks[purpose]
            self._checkout.changed.notify()
