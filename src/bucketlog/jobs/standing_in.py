"""What a runner's stand-in does. Safety rests on none of it.

While no thread of the runner can run, it changes the heartbeats of the runner's jobs, so that nobody takes them over.
That moves no deadline: the leases still lapse, and the runner takes new ones when it is back, as after an outage.
While the runner's loop is blocked, it ends the jobs that run past their timeouts.
"""

import asyncio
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
from bucketlog.jobs.stand_in import TICK_S, Dismissal, Message, NoTimeout, Principal, Tick, Timeout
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
_KEEPING: Final = "keeping"
_FOREIGN_COUNTERS: Final = 1 << 63  # the holder's own start at 1


class StandingIn:
    def __init__(self, principal: Principal, open_checkout: Callable[[], Awaitable[Checkout]]) -> None:
        self._principal = principal
        self._open_checkout = open_checkout
        self._checkout: Checkout | None = None
        self._opening = asyncio.Lock()
        self._heard_at = self._loop_heard_at = self._paused_at = -1.0
        self._timeouts: dict[str, Timeout] = {}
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
                data = runner.recv(_LONGEST_MESSAGE_BYTES)
                match message := msgspec.json.decode(data, type=Message) if data else Dismissal():
                    case Tick(at, is_from_loop):
                        self._heard_at = at
                        self._loop_heard_at = at if is_from_loop else self._loop_heard_at
                    case Timeout():
                        self._timeouts[message.id] = message
                    case NoTimeout(id):
                        self._timeouts.pop(id, None)
                    case _:
                        self._is_dismissed = True
                        asyncio.get_running_loop().remove_reader(runner)

    def _step(self, now: float) -> None:
        ttl_s = self._principal.ttl_s
        self._tasks = {purpose: task for purpose, task in self._tasks.items() if not task.done()}
        if now - self._heard_at > max(_SHORTEST_SILENCE_S, ttl_s / 6):
            self._start(_KEEPING, self._keep_jobs)
        if now - max(self._loop_heard_at, self._paused_at) > ttl_s:
            for timeout in self._timeouts.values():
                if now - timeout.at > ttl_s:
                    self._start(timeout, self._time_out, timeout)

    def _start(self, purpose: object, work: Callable[..., Coroutine[Any, Any, None]], *arguments: object) -> None:
        async def run() -> None:
            with suppress(Error):  # a later step tries again
                async with self._opening:
                    self._checkout = self._checkout or await self._open_checkout()
                await work(self._checkout, *arguments)
            await asyncio.sleep(self._principal.ttl_s / 6)

        if purpose not in self._tasks:
            self._tasks[purpose] = asyncio.create_task(run())

    async def _keep_jobs(self, checkout: Checkout) -> None:
        author = checkout.env.author()

        def is_kept(view: LocalView, grant: Grant) -> bool:
            if not grant.name.startswith(JOB_LEASES):
                return grant.may_be_regained and (grant.holder, grant.pid) == (author, self._principal.pid)
            entry = grant.pid == self._principal.pid and ledger.load(view, grant.name.removeprefix(JOB_LEASES))
            return bool(entry and self._is_running(entry))

        kept = await checkout.read(lambda view: [it for it in open_grants(view) if is_kept(view, it)], 0)
        await asyncio.gather(*(self._change_heartbeat(checkout, grant) for grant in kept))

    def _is_running(self, entry: ledger.JobEntry) -> bool:
        """Here, and not cancelled."""
        is_ours = entry.claim is not None and entry.claim.runner == self._principal.name
        return is_ours and entry.is_held and entry.stored.state == "pending"

    async def _change_heartbeat(self, checkout: Checkout, grant: Grant) -> None:
        heartbeat, heard_at = Heartbeat(checkout, grant), self._heard_at
        timeout_s, left_s = max(1.0, grant.ttl_s / 10), checkout.env.wait(grant.ttl_s)
        while left_s() and self._heard_at == heard_at:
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

    async def _time_out(self, checkout: Checkout, timeout: Timeout) -> None:
        """As the runner would for a thread, which it cannot stop either."""
        id, clock = timeout.id, checkout.client.clock

        def ending(view: LocalView) -> Request | None:
            entry, grant = ledger.load(view, id), read_grant(view, job_lease(id))
            if not (entry and entry.claim and grant and entry.is_held) or self._timeouts.get(id) != timeout:
                return None
            claim = entry.claim
            if claim.first_generation != timeout.generation or may_be_overlapped(view, id, timeout.retries):
                return None
            if entry.stored.state == "cancelled":
                attempt, move = claim.attempt("cancelled", clock.present()), Move.HAND_BACK
            else:
                error = f"It ran past its timeout of {timeout.seconds:g} s, and its runner is blocked."
                attempt, move = claim.attempt("timeout", clock.present(), error=error), Move.FAIL
            stored = entry.stored.with_attempt(attempt).moved(move, clock.latest(), claim.keep_days, is_claimed=True)
            return closing(grant, ledger.transition(entry, stored, f"job {id}: {attempt.outcome}"))

        async def end_and_outlast() -> None:
            while self._timeouts.get(id) == timeout:
                with suppress(Error):
                    await checkout.update(ending)
                    break
                await asyncio.sleep(TICK_S)
            while self._timeouts.get(id) == timeout:  # until its code has ended, or its runner has stopped it
                await asyncio.sleep(TICK_S)

        if await checkout.read(ending, 0) and await (mark := StragglerMark(checkout, id, self._principal.ttl_s)).take():
            await mark.keep_until(end_and_outlast)
