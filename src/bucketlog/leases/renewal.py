"""Renews one heartbeat, from before its grant is decided until its deadline ends."""

import asyncio

from bucketlog.bucket.client import Retry
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.checkout import Checkout
from bucketlog.environment import Moment
from bucketlog.leases.deadline import Deadline
from bucketlog.leases.grants import Terms
from bucketlog.leases.heartbeat import Heartbeat, Renewed, Revoked
from bucketlog.leases.side_loop import SideLoop
from bucketlog.leases.timing import Timing

_LATE_TIMER_S = 0.02
_MOST_WAITS = 4


class Renewal:
    """Each try has its own counter and is sent once, so the bytes in the bucket tell which send to count from.

    The tries run on the side loop. Everything public is called on the checkout's.
    """

    def __init__(self, checkout: Checkout, side: SideLoop, name: str, terms: Terms) -> None:
        self._env = checkout.env
        self._side = side
        self._heartbeat = Heartbeat(checkout, terms, side.bucket)
        self._delete = Heartbeat(checkout, terms).delete
        self.timing = Timing(terms.ttl_s, self._env.tuning.max_ttl_s)
        self.deadline = Deadline(name, self.timing, self._env)
        self.is_closing = False  # the holder's own commit may close the grant, so only its decision tells of a loss
        self._etag = CREATE
        self._last_counter = 0
        self._tries: list[asyncio.Task[None]] = []
        self._unconfirmed: dict[int, Moment] = {}  # when each counter was sent
        side.start(self._run)

    def stop(self, reason: str) -> None:
        self.deadline.end(reason)
        self._side.cancel(self._run)

    async def discard(self, reason: str) -> None:
        """Stop, and delete the heartbeat. Only for a grant that the log shows closed or refused."""
        self.stop(reason)
        if self._last_counter:
            await self._delete()

    async def _run(self) -> None:
        deadline = self.deadline
        try:
            while not deadline.has_ended:
                # Grants made together, as at midnight, drift apart.
                due_s = self.timing.renewal_s * self._env.random.uniform(0.9, 1.0)
                while (wait_s := due_s - self._env.age_s(deadline.renewed_at)) > 0.001:
                    await self._side.overslept.wait(wait_s)
                with self._side.hurrying():
                    await self._renew()
        finally:
            for task in self._tries:
                task.cancel()

    async def _renew(self) -> None:
        deadline, timing = self.deadline, self.timing
        renewed_at, retry = deadline.renewed_at, Retry(self._env)
        while deadline.renewed_at == renewed_at and not deadline.has_ended:
            self._tries = [*(task for task in self._tries if not task.done()), asyncio.create_task(self._try())]
            if await self._is_answered(self._tries[-1]) and deadline.renewed_at == renewed_at:
                await retry.pause(longest_s=timing.longest_retry_s)

    async def _is_answered(self, task: asyncio.Task[None]) -> bool:
        """False once it is worth overtaking. While this loop's own timers run late, more tries would only slow it."""
        for _ in range(_MOST_WAITS):
            began_at = self._env.now()
            await asyncio.wait([task], timeout=self.timing.overtake_s)
            if task.done() or self._env.now() - began_at < self.timing.overtake_s + _LATE_TIMER_S:
                break
        return task.done()

    async def _try(self) -> None:
        if self.deadline.has_ended:
            return
        counter = self._last_counter = self._last_counter + 1
        timeout_s = min(10.0, self.timing.ttl_s / 2)
        self._unconfirmed[counter] = self._env.moment()
        reply = await self._heartbeat.renew(counter, self._etag, timeout_s)
        if isinstance(reply, Stored):
            self._confirm(counter, reply.etag)
            return
        self._side.note_failure("renew a lease", reply)
        if reply.hint in (Hint.RACED, Hint.FAILED):  # this try or an earlier one may have landed unheard
            match await self._heartbeat.read(timeout_s):
                case Renewed(etag, found_counter):
                    self._confirm(found_counter, etag)
                case Revoked():
                    self.deadline.end("it was revoked")

    def _confirm(self, counter: int, etag: str) -> None:
        if (sent_at := self._unconfirmed.get(counter)) is not None:
            self._unconfirmed = {later: at for later, at in self._unconfirmed.items() if later > counter}
            self._etag = etag
            self.deadline.note_renewal(sent_at)
