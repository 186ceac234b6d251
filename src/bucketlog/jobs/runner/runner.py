"""One `work` call: it watches the board, and starts claims and chores when their turn comes."""

import asyncio
import math
import resource
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any, Final, TypeVarTuple

from msgspec.structs import replace

from bucketlog.bucket.client import Retry
from bucketlog.bucket.timekeeping import SETTLE_S, STAMP_KEPT_S
from bucketlog.checkout import CLOSED, Checkout, Interest, turnaround_s
from bucketlog.config_file import CONFIG_NAME
from bucketlog.errors import (
    Conflict,
    Corrupt,
    DiskError,
    Diverged,
    Error,
    InvalidInput,
    JoinRefused,
    NotLive,
    NotRestored,
)
from bucketlog.jobs import steering
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import holds, hooks, keys, ledger, limits, routes
from bucketlog.jobs.ledger.ledger import JobEntry
from bucketlog.jobs.ledger.stragglers import is_marked
from bucketlog.jobs.model import (
    DEFAULT_QUEUE,
    MAX_WAIT_S,
    WorkControl,
    WorkEvent,
    WorkReport,
    require_label,
    require_number,
)
from bucketlog.jobs.output import output
from bucketlog.jobs.output.outbox import Outbox
from bucketlog.jobs.output.relay import Echo
from bucketlog.jobs.runner import installation, roll_call
from bucketlog.jobs.runner.attempt import LiveAttempt, Phase, RunnerParts
from bucketlog.jobs.runner.block_watch import BlockWatch
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.cancel_watch import CancelWatch
from bucketlog.jobs.runner.chores import Chores, JobChore
from bucketlog.jobs.runner.clock_check import check_clock, check_date
from bucketlog.jobs.runner.execution import Executor, LeaseMethods
from bucketlog.jobs.runner.idleness import Idleness
from bucketlog.jobs.runner.matching import ClaimTiming, Offer, is_lookout, may_stay_in_line, offers
from bucketlog.jobs.runner.readiness import Readiness
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.jobs.runner.standing import Standing
from bucketlog.leases.fencing.parents import require_text_path
from bucketlog.leases.grants import DEFAULT_TTL_S, JOB_LEASES, Grant, Recovering, require_ttl
from bucketlog.leases.watching.sweeper import Sweeper
from bucketlog.local.holding import Miss
from bucketlog.local.view import LocalView
from bucketlog.maintenance.overdue import keep_up_in_full
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import Entry, version_of
from bucketlog.supervisor.renewer.handle import use_renewer
from bucketlog.tasks import call_on, race, start_lazily, stop
from bucketlog.threads import waits_for_threads

Ts = TypeVarTuple("Ts")

_CLAIM_ALLOWANCE_S: Final = 0.5
_LEAVING_TIMEOUT_S: Final = 5.0
_LEAVING_PACES, _LONGEST_LEAVING_S = 6, 15.0  # more where reads are scarce, since thousands may leave with it
_LONGEST_NAP_S: Final = 5.0
_CLOCK_LEAD_S: Final = 4.0  # until then the clock may seem two seconds slow
_CLOCK_KEPT_S: Final = STAMP_KEPT_S - 2 * _CLOCK_LEAD_S
_MATCH_KEPT_S: Final = 0.2
_MARKS_LOOK_S: Final = 1.0  # sooner than any slot can be evicted
_LOOKOUT_POLL_S: Final = 0.1
_JOINING, _POLLING, _LOOKING, _WARNING = b"joining", b"polling", b"looking again", b"warning"
_MENDING, _ANSWERING, _LEAVING, _TIMING = b"mending", b"answering", b"leaving", b"timing"
_FETCHING, _WATCHING, _KEEPING_UP, _RELOADING = b"fetching", b"watching", b"keeping up", b"reloading"
_LONGEST_PARTING_S: Final = 2 * SETTLE_S  # for a chore that it cannot do. A slot may have to wait for the clock.
_BRIEF_RETURN_S: Final = (
    10.0  # to work, which does not restart its parting. A frequent schedule would never let it end.
)
_LASTING_TROUBLES: Final = NotLive, Diverged, NotRestored, JoinRefused  # only a person can mend these
_MOST_JOBS: Final = 1_000_000_000
_FILES_PER_CHILD: Final = 4  # both ends of its pipe, its keeper's socket and a connection for its output
_LEAST_OWN_FILES: Final = 96
MAX_CONCURRENCY: Final = 1000


async def work(
    checkout: Checkout,
    read_definitions: Callable[[], dict[str, JobDefinition]],
    *,
    async_in_threads: bool,
    lease_methods: LeaseMethods,
    concurrency: int = 1,
    ttl: float = DEFAULT_TTL_S,
    until_idle: bool = False,
    idle_timeout: float | None = None,
    queues: Iterable[str] | None = None,
    max_jobs: int | None = None,
    control: WorkControl | None = None,
    on_event: Callable[[WorkEvent], object] | None = None,
    json_output: bool = False,
) -> WorkReport:
    """Put a runner together, and run it until it is drained, stopped or, if asked, idle."""
    require_number(concurrency, "concurrency", 1, MAX_CONCURRENCY, whole=True)
    if max_jobs is not None:
        require_number(max_jobs, "max_jobs", 1, _MOST_JOBS, whole=True)
    if idle_timeout is not None:
        require_number(idle_timeout, "idle_timeout", 0.001, MAX_WAIT_S)
    has_children = _require_runnable(definitions := read_definitions())
    if isinstance(queues, str):
        raise InvalidInput(f"`queues` must be a list, such as [{queues!r}].")
    require_text_path(checkout.folder)
    served = sorted({require_label(queue, "queue") for queue in queues or [DEFAULT_QUEUE]})
    name = f"{checkout.env.author()}/{checkout.env.random.randbytes(4).hex()}"
    reporter = Reporter(checkout, on_event, not async_in_threads)
    readiness, control = Readiness(checkout, definitions, served, reporter), control or WorkControl()
    ttl_s, board, cancels = require_ttl(ttl), Board(readiness.capabilities, definitions), CancelWatch(checkout)
    renewer = use_renewer(checkout, lambda: not installation.load().has_changed())
    block_watch = BlockWatch(checkout, renewer, ttl_s)
    executor = Executor(checkout, control, block_watch, async_in_threads, lease_methods, Echo(json_output))
    outbox = Outbox(checkout)
    shared = executor, reporter, readiness, board, cancels, outbox
    parts = RunnerParts(checkout, name, definitions, ttl_s, control, *shared)

    def on_expiry(view: LocalView, grant: Grant) -> Request | None:
        entry = ledger.load(view, grant.name.removeprefix(JOB_LEASES)) if grant.name.startswith(JOB_LEASES) else None
        if entry and entry.claim and sweeper.was_unused(grant):
            return ledger.transition(entry, entry.stored, f"job {entry.id}: not started")
        return hooks.taking_back(view, [entry], checkout.clock.latest())

    def is_wanted(view: LocalView, grant: Grant) -> bool:
        entry = ledger.load(view, grant.name.removeprefix(JOB_LEASES))
        return entry is not None and entry.stored.state != "cancelled"

    async def introduce() -> None:
        await checkout.sync()
        await checkout.require_home()
        for warning in await check_date(checkout) + await steering.introduce(checkout, definitions, served):
            reporter.warn(warning)

    checkout.expect_a_write()
    if not await _unless_drained(introduce(), control):
        return await reporter.finish()
    checkout.follow()
    if concurrency > (most := _most_children()) and has_children:
        reporter.warn(f"This runner takes {most} jobs at once, not {concurrency}. For more, raise `ulimit -n`.")
        concurrency = most
    is_brief = until_idle or max_jobs is not None or idle_timeout is not None
    sweeper = Sweeper(
        checkout, on_expiry, lambda: len(board.running) > len(board.orphans), is_brief=is_brief, is_wanted=is_wanted
    )
    runner = Runner(parts, sweeper, concurrency, max_jobs or math.inf, idle_timeout or math.inf, read_definitions)
    sweeping = checkout.in_background(runner.keep_sweeping())
    deleting = checkout.in_background(output.keep_deleting_local(checkout))
    watching = checkout.in_background(cancels.run())
    sending = checkout.in_background(outbox.keep_sending())
    running = checkout.in_background(runner.run(until_idle))
    try:
        await asyncio.wait([running])
        if running.cancelled():
            raise Error(CLOSED)
        running.result()
        if not control.is_draining:
            await _unless_drained(race(outbox.wait_until_tried(), sending), control)
    finally:
        await stop(running, sweeping, deleting, watching, sending)
        executor.close()
    await sweeper.election.resign()
    await executor.wait_until_tidy()
    await executor.echo.flush(control)
    return await reporter.finish()


def _require_runnable(definitions: Mapping[str, JobDefinition]) -> bool:
    """Gives whether any of them needs a child process."""
    if not definitions:
        raise InvalidInput(f'No job is defined. Add [jobs.NAME] with `command = ["program", ...]` to {CONFIG_NAME}.')
    if has_children := not all(callable(job.function) for job in definitions.values()):
        from bucketlog.supervisor.commands import require_own_proc

        require_own_proc()
    return has_children


async def _unless_drained(work: Coroutine[Any, Any, None], control: WorkControl) -> bool:
    """False if it was cut short: an outage, or a long restore, must not hold up a runner that has nothing to finish."""
    loop, working = asyncio.get_running_loop(), start_lazily(work)
    control.listeners.append(give_up := partial(call_on, loop, working.cancel))
    try:
        await asyncio.wait([working])
    finally:
        control.listeners.remove(give_up)
        await stop(working)
    if working.cancelled() and control.is_draining:
        return False
    working.result()
    return True


def _most_children() -> int:
    """With more, the runner would lack the files that it needs to renew their leases and save their results."""
    if (files := resource.getrlimit(resource.RLIMIT_NOFILE)[0]) == resource.RLIM_INFINITY:
        return MAX_CONCURRENCY
    return max(1, (files - max(_LEAST_OWN_FILES, files // 4)) // _FILES_PER_CHILD)


class Runner:
    """Keeps its free slots in line, and starts each claim and chore when its turn comes."""

    def __init__(
        self,
        parts: RunnerParts,
        sweeper: Sweeper,
        concurrency: int,
        max_jobs: float,
        idle_timeout_s: float,
        read_definitions: Callable[[], dict[str, JobDefinition]],
    ) -> None:
        self._parts, self._checkout, self._env = parts, parts.checkout, parts.checkout.env
        self._readiness, self._reporter, self._control = parts.readiness, parts.reporter, parts.control
        self._slots = [keys.slot_key(parts.name, number) for number in range(concurrency) if number < max_jobs]
        self._claims_left = max_jobs
        self._sweeper = sweeper
        self._parting_since = math.inf  # when it first had nothing left to do for itself
        self._first_parted_at = math.inf  # which a return to work never resets
        self._idleness = Idleness(idle_timeout_s)
        self._defined, self._read_definitions = dict(parts.definitions), read_definitions
        self._reload_keys = list(map(keys.reload_key, ("", keys.machine_of(parts.name), parts.name)))
        self._reloaded = 0  # orders up to here. One from before its start may still be newer than its definitions.
        self._standing = Standing(parts.checkout, parts.board, parts.readiness, parts.reporter, parts.name)
        self._route_keys = list(map(routes.route_key, parts.definitions))
        self._routes: list[Entry | None] = []
        self._attempts: list[LiveAttempt] = []
        self._board = parts.board
        self._chores = Chores(parts.checkout, self._board, parts.definitions, parts.reporter, parts.name)
        self._tasks: dict[object, asyncio.Task[None]] = {}  # by slot or by purpose: one at a time of each
        self._failure: BaseException | None = None
        self._confirmed_at = self._in_touch_since = self._env.now()
        self._awaits_turn = False
        self._clock_checked_at = -math.inf
        self._matched = -1, -math.inf, dict[bytes, Offer]()  # at a round, and until when
        self._joining: list[bytes] = []  # slots whose entry into the line may be on its way
        self._marked: set[str] = set()  # waiting jobs whose last attempts' code runs on
        self._marks_sought_at = -math.inf
        self._answered = self._checkout.position.commit  # roll calls up to here

    async def keep_sweeping(self) -> None:
        while True:
            try:
                await self._sweeper.run()
            except Exception as error:
                await self._back_off(error)

    async def run(self, until_idle: bool) -> None:
        waits_for_threads.set(True)  # giving up would drop a job's result
        loop, changed = asyncio.get_running_loop(), self._checkout.changed

        def wake() -> None:
            loop.call_soon_threadsafe(changed.notify)

        self._control.listeners.append(wake)
        try:
            with self._checkout.poller.watching(Interest.IDLE), ExitStack() as attention:
                held = None
                while (wake_at := self._step_if_able(until_idle)) is not None:
                    if (interest := self._interest()) is not held:
                        attention.close()
                        if held := interest:
                            attention.enter_context(self._checkout.poller.watching(held))
                    await self._nap(min(wake_at, self._env.now() + _LONGEST_NAP_S))
        finally:
            self._control.listeners.remove(wake)
            self._sweeper.is_exiting = True
            await stop(*self._tasks.values())
            for attempt in self._attempts:
                attempt.abandon()
            with suppress(Error):  # others remove the slots of a runner that could not
                await self._leave_line()

    def _interest(self) -> Interest | None:
        """Time without news does not count towards a turn."""
        return Interest.ALL if self._chores.triggers else Interest.SYSTEM if self._awaits_turn else None

    async def _nap(self, until: float) -> None:
        """In a process that is woken for users' records, a runner with nothing to do sleeps through them."""
        is_at_rest = not (self._tasks or self._attempts or self._awaits_turn or self._marked)
        while True:
            await self._checkout.changed.wait(until - self._env.now())
            if not is_at_rest or self._is_leaving or self._env.now() >= until:
                return
            if not self._board.skip_users_rounds(self._checkout):
                return
            if self._chores.triggers and self._chores.triggers.may_have_news():
                return

    def _step_if_able(self, until_idle: bool) -> float | None:
        """Running jobs go on while the machine is short of files or room."""
        try:
            return self._step(until_idle)
        except (OSError, DiskError) as error:
            self._start(_WARNING, self._back_off, error)
            return None if self._has_finished() else math.inf

    def _step(self, until_idle: bool) -> float | None:
        """Start whatever is due. Returns when to look again, or None to end."""
        if self._failure:
            raise self._failure
        if (error := self._checkout.health.error) and not isinstance(error, DiskError | Corrupt):
            raise error
        if self._control.is_stopping:
            self._parts.stopping.set()
        self._attempts = [attempt for attempt in self._attempts if attempt.phase is not Phase.ENDED]
        for attempt in self._attempts:
            with self._fetching_misses():
                attempt.interrupt_as_needed()
        timing = None
        with self._checkout.noting_damage(), self._fetching_misses():
            timing = self._catch_up()
            self._heed_orders()
            self._standing.review(timing.now, {attempt.name for attempt in self._attempts})
            self._look_for_marks(timing.now)
        if timing and self._board.capabilities is not self._readiness.capabilities:
            return timing.now  # for the board to follow those
        idle_at = self._watch_idleness(timing) if timing else math.inf
        has_finished = self._has_finished()
        if timing is None:
            return None if has_finished else math.inf
        chores = list(self._chores.upcoming(timing, has_finished))
        has_due_chore = any(chore.due_at <= timing.now for chore in chores)
        if (has_finished or (until_idle and not has_due_chore and self._is_idle())) and self._may_end(chores, timing):
            return None
        self._awaits_turn = self._board.due_count > 0 or has_due_chore
        if not self._is_leaving:
            return min(
                self._start_claims(timing), self._start_chores(chores, timing), idle_at, self._standing.look_again_at
            )
        if any(slot in self._board.slots for slot in self._slots):  # jobs must not wait for those
            self._start(_LEAVING, self._leave_line)
        return self._start_chores(chores, timing)

    def _watch_idleness(self, timing: ClaimTiming) -> float:
        """Makes the runner leave once its idle timeout has passed. Returns when to look again."""
        idleness = self._idleness
        idleness.count(timing.now, self._confirmed_at, _LONGEST_NAP_S + 2 * max(1, self._checkout.health.pace_s))
        if self._board.due_count or self._attempts or not self._tasks.keys().isdisjoint([*self._slots, _RELOADING]):
            return math.inf
        if idleness.is_over:
            self._claims_left = 0
        elif idleness.ends_at > timing.now:
            return idleness.ends_at
        elif self._checkout.health.slowdown == 1:
            self._start(_POLLING, self._checkout.sync)
        return math.inf

    def _may_end(self, chores: list[JobChore], timing: ClaimTiming) -> bool:
        """It first sees through what the fleet needed by now, since the next runner would begin each wait afresh."""
        is_pruning = self._chores.prune in self._tasks  # its mark keeps others from that for an hour
        if self._control.is_draining or self._readiness.is_outdated:
            return self._control.is_stopping or not is_pruning
        if self._parting_since == math.inf:
            self._start(_WATCHING, self._sweeper.finish, self._reporter.warn)
            self._start(_KEEPING_UP, keep_up_in_full, self._checkout, self._reporter.warn)
        since = self._parting_since = min(self._parting_since, timing.now)
        self._first_parted_at = min(self._first_parted_at, since)
        noticed_at = since if self._is_leaving else self._first_parted_at  # or each slot's job could lead to the next
        is_needed = any(chore.due_at <= max(since, noticed_at + chore.notice_s) for chore in chores)
        is_busy = is_pruning or _WATCHING in self._tasks or _KEEPING_UP in self._tasks
        is_cut_off = self._checkout.health.slowdown > 1 and timing.now > self._confirmed_at + _LEAVING_TIMEOUT_S
        return not (is_busy or (is_needed and not is_cut_off and timing.now < since + _LONGEST_PARTING_S))

    def _start_claims(self, timing: ClaimTiming) -> float:
        """Returns when to look again."""
        in_line, absent = self._free_slots()
        if absent or not self._board.lists_capabilities(self._board.capabilities.hash):
            self._start(_JOINING, self._join_line)
        wake_at = self._board.next_due_at - self._checkout.clock.delays_end() + timing.now
        if self._readiness.look_again_at <= timing.now:
            self._start(_LOOKING, self._readiness.look_again)
        else:
            wake_at = min(wake_at, self._readiness.look_again_at)
        found, ask_again_at = offers(self._board, in_line, timing, self._priority_of)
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
        return wake_at

    def _start_chores(self, chores: list[JobChore], timing: ClaimTiming) -> float:
        """Returns when to look again."""
        wake_at = self._prepare_for_slots(chores[0], timing)
        for chore in chores:
            at = chore.due_at if chore.due_at > timing.now else self._turn_at(chore, timing)
            if at > timing.now:
                wake_at = min(wake_at, at)
            elif self._has_come(at, timing):
                self._start(chore.do, chore.do)
        return wake_at

    @contextmanager
    def _fetching_misses(self) -> Iterator[None]:
        """A step cannot wait. So a record that is not held ends the block, and its arrival starts the next step."""
        try:
            yield
        except Miss as miss:
            self._start(_FETCHING, self._checkout.fetching.fetch, miss)

    def _prepare_for_slots(self, slots: JobChore, timing: ClaimTiming) -> float:
        """Whoever is to submit the next slots checks the clock just before. Returns when to ask again."""
        if timing.now < (at := max(slots.due_at - _CLOCK_LEAD_S, self._clock_checked_at + _CLOCK_KEPT_S)):
            return at
        if (
            slots.due_at > timing.now
            and self._turn_at(slots, timing) == -math.inf
            and self._checkout.health.slowdown == 1
        ):
            self._clock_checked_at = timing.now
            self._start(_TIMING, check_clock, self._checkout)
        return math.inf

    @property
    def _is_leaving(self) -> bool:
        return self._control.is_draining or self._readiness.is_outdated or self._claims_left <= 0

    def _has_finished(self) -> bool:
        return self._is_leaving and self._tasks.keys().isdisjoint(self._slots)

    def _is_idle(self) -> bool:
        """A job of its queues that runs elsewhere may come back, or release others."""
        if self._board.has_work or self._tasks.keys() - {_JOINING, _POLLING, _LOOKING, _TIMING}:
            return False
        with self._checkout.noting_damage(), self._fetching_misses():
            view = self._checkout.local.view()
            running = ledger.load_all(view, (key.removeprefix(keys.RUNNING).decode() for key in self._board.running))
            queues = (job.stored.queue or routes.queue_of(view, job.stored.name) for job in running)
            return not any(queue in self._board.capabilities.queues for queue in queues)
        return False

    def _look_for_marks(self, now: float) -> None:
        """Or it would evict the slots of runners that rightly pass such a job over."""
        if (board := self._board).due_count and now >= self._marks_sought_at + _MARKS_LOOK_S:
            view, ids = self._checkout.local.view(), (keys.waiting_id(key) for key, _ in board.due_jobs())
            found, unpaired = set[str](), len(board.slots)
            while unpaired and (id := next(ids, None)):
                if is_marked(view, id):
                    found.add(id)
                else:
                    unpaired -= 1
            self._marked |= found
            board.passed_over, self._marks_sought_at = {*board.passed_over, *found}, now

    def _heed_orders(self) -> None:
        if not (orders := self._board.holds.orders):
            return
        name, control = self._parts.name, self._control
        if keys.drain_key(name) in orders and not control.is_draining:
            self._reporter.warn("This runner was told to drain, so it takes no more jobs.")
            control.drain()
        if (order := self._reload_order()) > self._reloaded:
            self._start(_RELOADING, self._reload, order)
        if (call := orders.get(keys.ROLL_CALL)) and call[1] > self._answered and _ANSWERING not in self._tasks:
            about = roll_call.Answer(name, self._board.capabilities.hash, len(self._slots), self._is_leaving)
            self._answered = call[1]
            self._start(_ANSWERING, roll_call.answer, self._checkout.client, call, about)

    def _reload_order(self) -> int:
        return max(order[1] if (order := self._board.holds.orders.get(key)) else 0 for key in self._reload_keys)

    async def _reload(self, order: int) -> None:
        """Attempts that have begun keep their definitions."""
        try:
            _require_runnable(defined := await self._env.offload(self._read_definitions))
            if defined != self._defined:
                warnings = await steering.introduce(self._checkout, defined, self._board.capabilities.queues)
                self._define(defined)
                for warning in "This runner has reloaded its definitions.", *warnings:
                    self._reporter.warn(warning)
        except InvalidInput as error:
            self._reporter.warn(f"This runner keeps the definitions that it had. {error}")
        self._reloaded = order

    def _define(self, defined: dict[str, JobDefinition]) -> None:
        self._parts.definitions.update(defined)
        self._defined, self._route_keys, self._routes = defined, list(map(routes.route_key, defined)), []
        self._chores.define(defined)
        self._readiness.forget()
        self._readiness.follow_queues({name: job.queue for name, job in defined.items()})

    async def _work_from(self, offer: Offer) -> None:
        """Claim the job, and run it and each whose claim a completion carries."""
        attempt = await self._prepare(offer)
        await attempt.claim()
        while True:
            self._claims_left -= 1
            attempt.is_last = self._is_leaving
            await attempt.see_through(self._prepare_next)
            self._claims_left += attempt.was_handed_back
            if not attempt.was_handed_back:
                self._idleness.note_job(self._env.now())
            if self._is_leaving or self._env.now() > self._parting_since + _BRIEF_RETURN_S:
                self._parting_since = math.inf
            if attempt.successor is None:
                return
            attempt = attempt.successor

    async def _prepare_next(self, slot: bytes, completion: Request) -> LiveAttempt:
        if slot in completion.writes.keys:
            self._catch_up()
            return await self._prepare_released(slot, completion)
        if (offer := self._next_offers().get(slot)) is None:
            raise Conflict("No job is waiting for this slot.")
        return await self._prepare(offer)

    def _next_offers(self) -> dict[bytes, Offer]:
        """By slot. Slots end their jobs in crowds, and one walk down the line serves them all."""
        round, until, found = self._matched
        if round != self._checkout.position.round or self._env.now() >= until:
            timing, in_line = self._catch_up(), set(filter(self._is_in_line, self._slots))
            offered, _ = offers(self._board, in_line, timing, self._priority_of)
            found = {offer.slot: offer for offer in offered if self._has_come(offer.at, timing)}
            self._matched = self._checkout.position.round, timing.now + _MATCH_KEPT_S, found
        return found

    async def _prepare_released(self, slot: bytes, completion: Request) -> LiveAttempt:
        """The next step of a pipeline, which spares it a poll and a commit. It must not overtake a job that is due."""
        board, released = self._board, () if self._board.due_count else holds.released_by(completion)
        open_here = [(key, entry) for key, entry in released if board.is_open(entry.stored.lane)]
        for key, entry in sorted(open_here, key=lambda each: -self._priority_of(each[1].stored.lane)):
            if await self._readiness.allows(name := entry.stored.name):
                waiting = replace(entry, version=version_of(self._checkout.local.view(), keys.job_key(entry.id)))
                leave = [each for each in completion.expect if each[0] == keys.limit_key(name)]
                return self._begin(Offer(slot, key, 0, -math.inf, []), waiting, leave, may_stay=False)
        raise Conflict("It lets no job start that this slot should take.")

    def _priority_of(self, lane: keys.Lane) -> int:
        name, _, priority = lane
        return self._parts.definitions[name].priority if priority is None else priority

    async def _prepare(self, offer: Offer) -> LiveAttempt:
        id, may_stay = keys.waiting_id(offer.job), may_stay_in_line(self._board, self._env.now())
        waiting, entry = await self._checkout.read(lambda view: (view.get(offer.job), ledger.load(view, id)), None)
        if not (waiting and waiting[1] == offer.version and entry and await self._readiness.allows(entry.stored.name)):
            raise Conflict(f"The job {id!r} is no longer waiting for this runner.")
        expect = await self._checkout.read(lambda view: holds.leave_to_run(view, id), None)
        return self._begin(offer, entry, expect, may_stay)

    def _begin(self, offer: Offer, entry: JobEntry, leave: list[Expectation] | None, may_stay: bool) -> LiveAttempt:
        """`leave` is what the claim expects of the job's gates, or None if one of them is shut."""
        id, name, definition = entry.id, entry.stored.name, self._parts.definitions[entry.stored.name]
        claiming = sum(attempt.phase is Phase.CLAIMING for attempt in self._attempts)
        if self._readiness.is_outdated or self._claims_left <= claiming:
            raise Conflict("This runner may claim no more jobs.")
        if self._reload_order() > self._reloaded:
            raise Conflict("This runner must first reload its definitions.")
        if not self._standing.allows(name, (attempt.name for attempt in self._attempts)):
            raise Conflict(f"This runner may have to leave {name!r} to others.")
        route = self._board.marks.get(routes.route_key(name))
        queue = entry.stored.queue or routes.decode(route)
        if not queue or leave is None or (isinstance(definition.limit, int) and (keys.limit_key(name), 0) in leave):
            self._start(_MENDING, self._mend, name)
            raise Conflict(f"The job {id!r} has no queue or no permit yet.")
        if queue not in self._board.capabilities.queues:
            raise Conflict(f"The job {id!r} has moved to another queue.")
        unpaused = (keys.pause_key(queue), 0), (keys.halt_key(keys.machine_of(self._parts.name)), 0)
        expect = [*leave, *unpaused, (routes.route_key(name), route[1] if route else 0)]
        if any(attempt.id == id and attempt.phase is not Phase.ENDED for attempt in self._attempts):
            raise Conflict(f"This runner is still busy with the job {id!r}.")
        if is_marked(self._checkout.local.view(), id):
            self._marked.add(id)
            raise Conflict(f"The code of an earlier attempt at the job {id!r} is still running.")
        self._attempts.append(attempt := LiveAttempt(self._parts, offer, entry, may_stay, expect))
        return attempt

    async def _mend(self, name: str) -> None:
        """A recovery can lose the name's limit or queue. A limit that the store does have is not tightened again."""
        definition = self._parts.definitions[name]
        if await self._checkout.read(lambda view: view.get(keys.limit_key(name)), 0):
            definition = replace(definition, limit=None, limit_by=None)
        await steering.introduce(self._checkout, {name: definition}, self._board.capabilities.queues)
        await limits.enforce(self._checkout, name)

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
        health, status = checkout.health, checkout.local.status()
        self._marked = {id for id in self._marked if is_marked(checkout.local.view(), id)}
        self._board.passed_over = self._marked | {attempt.id for attempt in self._attempts if attempt.is_unleased}
        self._board.catch_up(checkout, now)
        self._follow_routes()
        while self._board.capabilities is not self._readiness.capabilities:
            self._board.change_capabilities(self._readiness.capabilities)
            self._board.catch_up(checkout, now)
            self._follow_routes()
        self._board.release_due(checkout.clock.delays_end(), now)
        crowd = health.header.combining.crowd if health.header else 0
        patience_s = (max(1, health.pace_s) + _CLAIM_ALLOWANCE_S + 2 * turnaround_s(crowd)) * health.slowdown
        if now - self._confirmed_at > 2 * patience_s:
            self._in_touch_since = now
        self._confirmed_at = max(health.confirmed_at, (status and status.confirmed_at) or -math.inf)
        return ClaimTiming(now, patience_s, self._in_touch_since)

    def _follow_routes(self) -> None:
        if self._board.marks_changed and (stored := list(map(self._board.marks.get, self._route_keys))) != self._routes:
            self._routes, defined = stored, zip(self._defined.items(), stored, strict=True)
            queues = {name: routes.decode(route) or job.queue for (name, job), route in defined}
            if queues != self._readiness.capabilities.jobs:
                self._readiness.follow_queues(queues)

    def _has_come(self, turn_at: float, timing: ClaimTiming) -> bool:
        """Only a head read after the turn came shows that those ahead let it pass."""
        if self._confirmed_at < turn_at <= timing.now:
            self._start(_POLLING, self._checkout.sync)
        return turn_at <= self._confirmed_at

    def _turn_at(self, chore: JobChore, timing: ClaimTiming) -> float:
        timing = replace(timing, patience_s=timing.patience_s * chore.slowness)
        ahead: list[bytes] = []
        is_able: dict[bytes, bool] = {}
        for slot, hash in self._board.places():
            if keys.runner_of(slot) == keys.runner_of(self._slots[0]):
                return timing.turn_at(chore.due_at, ahead)
            if hash not in is_able:
                other = self._board.capabilities_of(hash)
                is_able[hash] = other is not None and (other is self._board.capabilities or chore.suits(other))
            if is_able[hash] and keys.runner_of(slot) not in chore.absent:
                if not ahead and timing.now < (second_turn_at := timing.turn_at(chore.due_at, [slot])):
                    return second_turn_at  # nobody else's comes sooner, so the rest of the line can wait till then
                ahead.append(slot)
        return timing.turn_at(chore.due_at, ahead) if self._is_leaving else math.inf

    async def _join_line(self) -> None:
        _, absent = self._free_slots()
        changes: dict[bytes, bytes | None] = dict.fromkeys(absent, ledger.encode(self._board.capabilities.hash))
        expect = []
        if not self._board.lists_capabilities(self._board.capabilities.hash):
            # A fleet that starts together writes this large record once, and the others try again without it.
            key = keys.CAPABILITIES + self._board.capabilities.hash.encode()
            changes[key], expect = ledger.encode(self._board.capabilities), [(key, 0)]
        changes |= self._chores.first_mark()
        self._joining = absent
        with suppress(Conflict):
            await self._checkout.commit(Request(ledger.writes_of(changes), [*expect], message="runner is free"))
        if not self._checkout.fresh_view(None):  # a copy that is behind that commit would show them absent still
            await self._checkout.sync()
        self._joining = []

    async def _leave_line(self) -> None:
        slots = await self._checkout.read(lambda view: [slot for slot in self._slots if view.get(slot)], None)
        if slots := slots + self._joining:
            request = Request(ledger.writes_of(dict.fromkeys(slots)), message="runner leaves")
            timeout_s = _LEAVING_TIMEOUT_S + _LEAVING_PACES * self._checkout.client.refusals.pace_s
            await self._checkout.commit(request, timeout_s=min(timeout_s, _LONGEST_LEAVING_S))

    def _start(self, purpose: object, work: Callable[[*Ts], Coroutine[Any, Any, Any]], *arguments: *Ts) -> None:
        if purpose not in self._tasks:
            self._tasks[purpose] = start_lazily(self._supervise(purpose, work, arguments))

    async def _supervise(
        self, purpose: object, work: Callable[..., Coroutine[Any, Any, Any]], arguments: Sequence[object]
    ) -> None:
        """Whatever was refused or lost is still on the board, so the next step tries it again."""
        try:
            await work(*arguments)
        except Conflict as conflict:
            await Retry(self._env).pause(first_s=4.0 if isinstance(conflict, Recovering) else 0.1)
        except _LASTING_TROUBLES as error:
            self._failure = error
        except Exception as error:
            await self._back_off(error)
        finally:
            del self._tasks[purpose]
            self._checkout.changed.notify()

    async def _back_off(self, error: Exception) -> None:
        self._reporter.warn(str(error) if isinstance(error, Error) else f"A task of this runner failed: {error!r}.")
        await Retry(self._env).pause(first_s=2.0)
