"""What a runner's stand-in does. Safety rests on none of it.

It acts only for a runner's sole callable, since among several it cannot tell the one that blocks from its victims.
While no thread of the runner can run, it changes that job's heartbeat until its timeout, so that nobody takes it over.
That moves no deadline: the lease still lapses, and the runner takes a new one when it is back, as after an outage.
While only the runner's loop is blocked, the lease is being renewed, so it ends the job if that runs past its timeout.
"""

import asyncio
import math
import socket
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, Final

import msgspec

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

_LONGEST_MESSAGE_BYTES: Final = 4096
_SHORTEST_SILENCE_S: Final = 3 * TICK_S
_OWN_PAUSE_S: Final = 2.0  # after which it was probably paused along with the runner
_KEEPING, _TIMING_OUT = "keeping", "timing out"
_FOREIGN_COUNTERS: Final = 1 << 63  # the holder's own start at 1


class StandingIn:
    def __init__(self, principal: Principal, open_checkout: Callable[[], Awaitable[Checkout]]) -> None:
        self._principal = principal
        self._open_checkout = open_checkout
        self._checkout: Checkout | None = None
        self._opening = asyncio.Lock()
        self._last = Tick(time.monotonic(), is_from_loop=False, oldest=None, is_alone=False)
        self._loop_heard_at = self._paused_at = -1.0
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._is_dismissed = False

    async def run(self, runner: socket.socket) -> None:
        principal, looked_at = self._principal, time.monotonic()
        runner.setblocking(False)
        asyncio.get_running_loop().add_reader(runner, self._hear, runner)
        try:
            while not self._is_dismissed:
                process, now = read_process(principal.pid), time.monotonic()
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
                    self._last = tick = msgspec.json.decode(data, type=Tick)
                    self._loop_heard_at = tick.at if tick.is_from_loop else self._loop_heard_at
                else:
                    self._is_dismissed = True
                    asyncio.get_running_loop().remove_reader(runner)

    def _step(self, now: float) -> None:
        ttl_s, call = self._principal.ttl_s, self._last.oldest
        self._tasks = {purpose: task for purpose, task in self._tasks.items() if not task.done()}
        if not (call and self._last.is_alone):
            return
        overdue_s = -math.inf if call.due_at is None else now - call.due_at
        if now - self._last.at > max(_SHORTEST_SILENCE_S, ttl_s / 6):
            self._paused_at = now  # its lease lapses, so this time does not count towards a timeout
            if overdue_s < 0:
                self._start(_KEEPING, self._keep_job, call)
        elif min(overdue_s, now - self._loop_heard_at, now - self._paused_at) > ttl_s:
            self._start(_TIMING_OUT, self._time_out, call)

    def _is_calling(self, call: Call) -> bool:
        """A call that was once alone is the oldest until it ends."""
        oldest = self._last.oldest
        return oldest is not None and (oldest.id, oldest.generation) == (call.id, call.generation)

    def _start(self, purpose: object, work: Callable[..., Coroutine[Any, Any, None]], *arguments: object) -> None:
        async def run() -> None:
            with suppress(Error):  # a later step tries again
                async with self._opening:
                    self._checkout = self._checkout or await self._open_checkout()
                await work(self._checkout, *arguments)
            await asyncio.sleep(self._principal.ttl_s / 6)

        if purpose not in self._tasks:
            self._tasks[purpose] = asyncio.create_task(run())

    async def _keep_job(self, checkout: Checkout, call: Call) -> None:
        """With the locks that it holds."""
        process = checkout.env.author(), self._principal.pid

        def is_kept(grant: Grant) -> bool:
            if grant.name.startswith(JOB_LEASES):
                return grant.name == job_lease(call.id)
            return grant.may_be_regained and (grant.holder, grant.pid) == process

        def grants(view: LocalView) -> list[Grant]:
            entry = ledger.load(view, call.id)
            return list(filter(is_kept, open_grants(view))) if entry and self._must_keep(view, entry) else []

        kept = await checkout.read(grants, 0)
        await asyncio.gather(*(self._change_heartbeat(checkout, grant) for grant in kept))

    def _must_keep(self, view: LocalView, entry: ledger.JobEntry) -> bool:
        """A cancelled job is let go, unless the next under its limit would then start beside it."""
        is_ours = entry.claim is not None and entry.claim.runner == self._principal.name
        return is_ours and entry.is_held and (entry.stored.state == "pending" or may_be_overlapped(view, entry.id, 0))

    async def _change_heartbeat(self, checkout: Checkout, grant: Grant) -> None:
        heartbeat, heard_at = Heartbeat(checkout, grant), self._last.at
        timeout_s, left_s = max(1.0, grant.ttl_s / 10), checkout.env.wait(grant.ttl_s)
        while left_s() and self._last.at == heard_at:
            match await heartbeat.read(timeout_s):
                case Renewed(etag):
                    pass
                case Unknown(hint):
                    etag = CREATE if hint is Hint.MISSING else ""
                case _:
                    return
            counter = _FOREIGN_COUNTERS + checkout.env.random.getrandbits(62)
            if etag and isinstance(await heartbeat.renew(counter, etag, timeout_s), Stored):
                return
            await asyncio.sleep(TICK_S)

    async def _time_out(self, checkout: Checkout, call: Call) -> None:
        """As the runner would for a thread, which it cannot stop either."""
        id, clock = call.id, checkout.client.clock

        def ending(view: LocalView) -> Request | None:
            entry, grant = ledger.load(view, id), read_grant(view, job_lease(id))
            if not (entry and entry.claim and grant and entry.is_held) or self._last.oldest != call:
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
            while self._is_calling(call):
                with suppress(Error):
                    await checkout.update(ending)
                    break
                await asyncio.sleep(TICK_S)
            while self._is_calling(call):
                await asyncio.sleep(TICK_S)

        if await checkout.read(ending, 0) and await (mark := StragglerMark(checkout, id, self._principal.ttl_s)).take():
            await mark.keep_until(end_and_outlast)
