"""What a runner's stand-in does. Safety rests on none of it.

A runner is *starved* while its loop runs late and a job's renewal is overdue. The stand-in then *keeps* its jobs: it
changes their heartbeats, so that nobody takes them over. That moves no deadline: the leases still lapse, and the runner
takes new ones when it is back, as after an outage. A hang looks like a long call, so after `_PATIENCE_TTLS` it keeps
only a sole callable.

It times out the callable that blocks the runner. Any thread may be the one that keeps the GIL, so of a starved runner
that is only a sole callable, and only after those TTLs unless the GIL is seen to be free.
"""

import asyncio
import math
import socket
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, Final

import msgspec

from bucketlog.bucket.client import Retry
from bucketlog.bucket.interface import CREATE, Hint, Stored, Unknown
from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import Error
from bucketlog.jobs import ledger
from bucketlog.jobs.stand_in import TICK_S, Call, Principal, Tick
from bucketlog.jobs.states import Move
from bucketlog.jobs.stragglers import StragglerMark, may_be_overlapped
from bucketlog.leases.grants import JOB_LEASES, Grant, closing, job_lease, open_grants, read_grant
from bucketlog.leases.heartbeat import Heartbeat, Renewed
from bucketlog.protocol.proposals import Request
from bucketlog.supervisor.watchdog.family import read_process
from bucketlog.tasks import stop

_LONGEST_MESSAGE_BYTES: Final = 1 << 16
_SHORTEST_SILENCE_S: Final = 3 * TICK_S
_LEAST_LEAD_S: Final = 1.0  # before a heartbeat has stood still for the TTL
_LEAST_LATENESS_S: Final = 0.1
_PATIENCE_TTLS: Final = 10
_OWN_PAUSE_S: Final = 2.0  # after which it was probably paused along with the runner
_KEEPING: Final = "keeping"


class StandingIn:
    def __init__(self, principal: Principal, open_checkout: Callable[[], Awaitable[Checkout]]) -> None:
        self._principal = principal
        self._open_checkout = open_checkout
        self._checkout: Checkout | None = None
        self._opening = asyncio.Lock()
        now = time.monotonic()
        self._last = Tick(now, is_from_loop=False, renewed_at=now, calling=[], suspect=None)
        self._loop_heard_at = now
        self._loop_blocked_s = 0.0  # while the GIL was free, as the thread's punctual ticks show
        self._loop_late_at = self._paused_at = self._starved_since = self._starved_at = self._kept_at = -math.inf
        self._is_starved = False
        self._kept_alone: Call | None = None
        self._kept_alone_s = 0.0
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._is_dismissed = False

    async def run(self, runner: socket.socket) -> None:
        principal, looked_at = self._principal, time.monotonic()
        runner.setblocking(False)
        asyncio.get_running_loop().add_reader(runner, self._hear, runner)
        try:
            while not self._is_dismissed:
                process, now = read_process(principal.pid_in_proc or principal.pid), time.monotonic()
                if process is None or process.started_at != principal.started_at or process.state == b"Z":
                    break
                if process.state in (b"T", b"t") or now - looked_at > _OWN_PAUSE_S:
                    self._paused_at = now  # a paused runner must lose its jobs
                    await stop(self._tasks.pop(_KEEPING, None))
                else:
                    self._hear(runner)
                    self._step(now)
                looked_at = now
                await asyncio.sleep(TICK_S)
        finally:
            await stop(*self._tasks.values())

    def _hear(self, runner: socket.socket) -> None:
        with suppress(BlockingIOError):
            while not self._is_dismissed:
                if data := runner.recv(_LONGEST_MESSAGE_BYTES):
                    tick = msgspec.json.decode(data, type=Tick)
                    if tick.is_from_loop:
                        self._note_if_late(tick.at)
                        self._loop_heard_at, self._loop_blocked_s = tick.at, 0.0
                    elif not self._is_late(gap_s := tick.at - self._last.at):
                        self._loop_blocked_s += gap_s
                    self._last = tick
                else:
                    self._is_dismissed = True
                    asyncio.get_running_loop().remove_reader(runner)

    def _is_late(self, gap_s: float) -> bool:
        """A renewal waits for the GIL dozens of times, so a small share of the TTL is enough to starve it."""
        return gap_s - TICK_S > max(_LEAST_LATENESS_S, self._principal.ttl_s / 100)

    def _note_if_late(self, now: float) -> None:
        if self._is_late(now - self._loop_heard_at):
            self._loop_late_at = now

    def _step(self, now: float) -> None:
        ttl_s, last = self._principal.ttl_s, self._last
        self._tasks = {purpose: task for purpose, task in self._tasks.items() if not task.done()}
        self._note_if_late(now)
        self._is_starved = now - last.renewed_at > ttl_s / 2 and now - self._loop_late_at < ttl_s / 3
        if (sole := last.suspect if len(last.calling) == 1 else None) != self._kept_alone:
            self._kept_alone, self._kept_alone_s = sole, 0.0
        if self._is_starved:
            if now - self._starved_at > ttl_s:
                self._starved_since = now
            self._starved_at = now
            is_patient = now - self._starved_since < _PATIENCE_TTLS * ttl_s
            if is_patient or sole:
                self._start(_KEEPING, self._keep_jobs, None if is_patient else sole)
            # Time in which neither process could reach the bucket does not count towards a timeout.
            counted_until = min(now, last.renewed_at + self._kept_alone_s)
            # Only the loop regains the leases that an outage has cost, so blocking it starves a runner too.
            is_blamed = self._loop_blocked_s > ttl_s or not is_patient
            call, blocked_s = sole if is_blamed else None, self._kept_alone_s
        else:
            call, counted_until = last.suspect, now
            blocked_s = now - max(self._loop_heard_at, self._paused_at, self._starved_at)
        if call and call.due_at is not None and min(blocked_s, counted_until - call.due_at) > ttl_s:
            self._start(call.generation, self._time_out, call)

    def _start(self, purpose: object, work: Callable[..., Coroutine[Any, Any, None]], *arguments: object) -> None:
        async def run() -> None:
            with suppress(Error):  # a later step tries again
                async with self._opening:
                    self._checkout = self._checkout or await self._open_checkout()
                await work(self._checkout, *arguments)
            await asyncio.sleep(self._principal.ttl_s / 6)

        if purpose not in self._tasks:
            self._tasks[purpose] = asyncio.create_task(run())

    async def _keep_jobs(self, checkout: Checkout, only: Call | None) -> None:
        """With the locks that they hold."""
        author = checkout.env.author()

        def is_kept(view: LocalView, id: str) -> bool:
            entry = ledger.load(view, id) if only is None or only.id == id else None
            return entry is not None and self._must_keep(view, entry)

        def grants(view: LocalView) -> list[Grant]:
            own = [grant for grant in open_grants(view) if grant.pid == self._principal.pid and grant.may_be_regained]
            jobs = [grant for grant in own if grant.name.startswith(JOB_LEASES)]
            kept = [grant for grant in jobs if is_kept(view, grant.name.removeprefix(JOB_LEASES))]
            locks = [grant for grant in own if grant.holder == author and not grant.name.startswith(JOB_LEASES)]
            return kept + locks if kept else []

        kept = await checkout.read(grants, 0)
        has_locks = not all(grant.name.startswith(JOB_LEASES) for grant in kept)  # whose renewals no tick dates
        while self._is_starved and not has_locks and self._may_yet_renew():
            await asyncio.sleep(TICK_S)
        if any(await asyncio.gather(*(self._change_heartbeat(checkout, grant) for grant in kept))):
            now = time.monotonic()
            self._kept_alone_s += min(now - self._kept_at, self._principal.ttl_s / 3)
            self._kept_at = now

    def _may_yet_renew(self) -> bool:
        """A changed heartbeat would refuse a renewal that is slow, but on its way."""
        now, ttl_s = time.monotonic(), self._principal.ttl_s
        is_silent = now - self._last.at > max(_SHORTEST_SILENCE_S, ttl_s / 6)
        return not is_silent and now - self._last.renewed_at < ttl_s - max(_LEAST_LEAD_S, ttl_s / 4)

    def _must_keep(self, view: LocalView, entry: ledger.JobEntry) -> bool:
        """A cancelled job is let go, unless the next under its limit would then start beside it."""
        is_ours = entry.claim is not None and entry.claim.runner == self._principal.name
        return is_ours and entry.is_held and (entry.stored.state == "pending" or may_be_overlapped(view, entry.id, 0))

    async def _change_heartbeat(self, checkout: Checkout, grant: Grant) -> bool:
        heartbeat = Heartbeat(checkout, grant)
        timeout_s, left_s = max(1.0, grant.ttl_s / 10), checkout.env.wait(grant.ttl_s)
        retry, etag = Retry(checkout.env), ""
        while left_s() and self._is_starved:
            if not etag:
                match await heartbeat.read(timeout_s):
                    case Renewed(etag):
                        pass
                    case Unknown(hint):
                        etag = CREATE if hint is Hint.MISSING else ""
                    case _:
                        break
            if etag:
                if isinstance(reply := await heartbeat.stir(etag, timeout_s), Stored):
                    return True
                if reply.hint is not Hint.THROTTLED:
                    etag = ""
            await retry.pause(longest_s=max(TICK_S, grant.ttl_s / 60))
        return False

    async def _time_out(self, checkout: Checkout, call: Call) -> None:
        """As the runner would for a thread, which it cannot stop either."""
        id, clock = call.id, checkout.client.clock

        def ending(view: LocalView) -> Request | None:
            entry, grant = ledger.load(view, id), read_grant(view, job_lease(id))
            if not (entry and entry.claim and grant and entry.is_held) or self._last.suspect != call:
                return None
            claim = entry.claim
            if claim.first_generation != call.generation or may_be_overlapped(view, id, call.retries):
                return None
            if entry.stored.state == "cancelled":
                attempt, move = claim.attempt("cancelled", clock.present()), Move.HAND_BACK
            else:
                error = f"It ran past its timeout of {call.timeout_s:g} s, and its runner is blocked."
                attempt, move = claim.attempt("timeout", clock.present(), error=error), Move.FAIL
            stored = entry.stored.with_attempt(attempt).moved(move, clock.latest(), claim.keep_days, is_claimed=True)
            return closing(grant, ledger.transition(entry, stored, f"job {id}: {attempt.outcome}"))

        async def end_and_outlast() -> None:
            while call.generation in self._last.calling:
                with suppress(Error):
                    await checkout.update(ending)
                    break
                await asyncio.sleep(TICK_S)
            while call.generation in self._last.calling:
                await asyncio.sleep(TICK_S)

        if await checkout.read(ending, 0) and await (mark := StragglerMark(checkout, id, self._principal.ttl_s)).take():
            await mark.keep_until(end_and_outlast)
