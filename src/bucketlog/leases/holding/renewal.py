"""Renewing one heartbeat."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Final, Protocol

from bucketlog.bucket.client import Retry
from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, Stored, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt
from bucketlog.leases.deadline import HeartbeatDeadline
from bucketlog.leases.heartbeat import Departed, Exclusions, Heartbeat, Renewed, Revoked
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.head import HeadBytes

FRONT_BYTES: Final = 1024  # of `head`

_RENEWERS_COUNTERS: Final = 1 << 62  # a holder's own start at 1
_LATE_TIMER_S = 0.02
_MOST_WAITS = 4
_MOST_SLOWING = 6


class KeptHeartbeat(Protocol):
    """What a renewer knows of one."""

    key: str

    @property
    def deadline(self) -> HeartbeatDeadline: ...

    def exclusions(self) -> Exclusions:
        """The ended leases that the next renewal must name."""

    def note_exclusions(self, found: Exclusions) -> None:
        """Those leases must have ended before the deadline moves again."""


class Renewal:
    """Renews one heartbeat on the side loop, from before its first grant is decided until its deadline ends.

    Each try has its own counter and is sent once, so the bytes in the bucket tell which send to count from.
    """

    def __init__(self, side: SideLoop, kept: KeptHeartbeat, may_write: Callable[[], bool] | None = None) -> None:
        """`may_write` is for one who renews in the holder's stead, and is asked just before each write."""
        self._env = side.env
        self._store_id = side.store_id
        self._may_write = may_write or (lambda: True)
        # The holder and its other renewers may have written too, and no two may use the same counter.
        self._first_counter = _RENEWERS_COUNTERS + side.env.random.getrandbits(61) if may_write else 0
        self._side = side
        self._heartbeat = Heartbeat(side, kept.key)
        self._kept = kept
        self._deadline = kept.deadline
        self._timing = kept.deadline.timing
        self.etag = CREATE  # set it only once that version's exclusions are noted
        self._last_counter = 0
        self._has_marked = False
        self._is_at_live_place = False  # as `head` has shown since the heartbeat was created
        self._unproven: tuple[Bucket, Moment] | None = None  # a stored renewal that waits for that
        self._tries: list[asyncio.Task[None]] = []
        self._unconfirmed: dict[int, Moment] = {}  # when each counter was sent
        self.stored: Exclusions = {}  # as the heartbeat was last known to have them
        self.lead_s = 0.0  # by which each comes early
        self.on_renewed: Callable[[], object] = lambda: None

    @property
    def has_written(self) -> bool:
        return self._has_marked or self._last_counter > 0

    def come_early(self, lead_s: float) -> None:
        """Safe from any thread."""
        if lead_s != self.lead_s:
            self.lead_s = lead_s
            self._side.wake()

    async def run(self) -> None:
        deadline = self._deadline
        if self._timing.first_write_s < self._timing.renewal_s:
            self._tries.append(asyncio.create_task(self._place_marker()))
        try:
            while not deadline.has_ended:
                due_s = self._env.random.uniform(self._timing.soonest_renewal_s, self._timing.renewal_s)
                while (wait_s := due_s - self.lead_s - self._env.age_s(deadline.renewed_at)) > 0.001:
                    await self._side.overslept.wait(wait_s)
                await self.renew_now()
        finally:
            for task in self._tries:
                task.cancel()

    async def renew_now(self) -> None:
        try:
            with self._side.hurrying(), self._side.bucket.needing_keys_within(self._timing.login_pause_s):
                await self._renew()
        except Exception as error:  # a holder starts `run` only once
            self._side.note_failure("renew a lease", Unknown(Hint.FAILED, repr(error)))
            await asyncio.sleep(self._timing.longest_retry_s)

    async def _place_marker(self) -> None:
        """One try, which moves no deadline. It spares the first renewal from meeting a watcher's marker."""
        await asyncio.sleep(self._timing.first_write_s - self._env.age_s(self._deadline.began_at))
        async with self._side.renewals:
            if self._deadline.is_pending or self._deadline.has_ended or self.has_written or not self._may_write():
                return
            self._has_marked = True
            reply: object = await self._heartbeat.place_marker(0)
            if isinstance(reply, Unknown):
                reply = await self._heartbeat.read()
        if isinstance(reply, Renewed):
            self._kept.note_exclusions(reply.exclusions)
        if isinstance(reply, Stored | Renewed) and not self._last_counter:
            self.etag = reply.etag

    async def _renew(self) -> None:
        deadline, timing = self._deadline, self._timing
        renewed_at, retry = deadline.renewed_at, Retry(self._env)
        while deadline.renewed_at == renewed_at and not deadline.has_ended:
            async with self._side.renewals:
                self._tries = [*(task for task in self._tries if not task.done()), asyncio.create_task(self._try())]
                is_answered = await self._is_answered(self._tries[-1])
            if is_answered and deadline.renewed_at == renewed_at:
                # Only a lapsed lease's tries go on for longer than a TTL, and they may do so for hours.
                ttls = min(_MOST_SLOWING, self._env.age_s(renewed_at) / timing.ttl_s)
                await retry.pause(longest_s=timing.longest_retry_s * max(1, ttls))

    async def _is_answered(self, task: asyncio.Task[None]) -> bool:
        """False once it is worth overtaking. While this loop's own timers run late, more tries would only slow it."""
        for _ in range(_MOST_WAITS):
            began_at = self._env.now()
            await asyncio.wait([task], timeout=self._timing.overtake_s)
            if task.done() or self._env.now() - began_at < self._timing.overtake_s + _LATE_TIMER_S:
                break
        return task.done()

    async def _try(self) -> None:
        if self._deadline.has_ended:
            return
        timeout_s = min(10.0, self._timing.ttl_s / 2)
        if self._unproven and self._unproven[0] is self._side.bucket:  # more renewals would only hold up a move
            return await self._prove(*self._unproven, timeout_s)
        # A holder that cannot read the log cannot replace a lapsed lease either, and must not keep others off.
        if not (self._deadline.has_recent_head and self._may_write()):
            return
        counter = self._last_counter = (self._last_counter or self._first_counter) + 1
        self._unconfirmed[counter] = self._env.moment()
        place, exclusions = self._side.bucket, self._kept.exclusions()
        reply = await self._heartbeat.renew(counter, exclusions, self.etag, timeout_s)
        if isinstance(reply, Stored):
            self.stored = exclusions
            await self._confirm(counter, reply.etag, place, timeout_s)
            return
        self._side.note_failure("renew a lease", reply)
        if self._deadline.has_lapsed and await self._heartbeat.is_missing_by(reply, timeout_s):
            self.etag = CREATE  # a write waits for a renewal, and only then asks the log if there was a takeover
        if reply.hint in (Hint.RACED, Hint.FAILED):  # this try or an earlier one may have landed unheard
            place = self._side.bucket
            match await self._heartbeat.read(timeout_s):
                case Renewed(etag, found_counter, exclusions=exclusions):
                    self._kept.note_exclusions(exclusions)
                    self.stored = exclusions
                    self.etag = etag  # a move's too; a late answer costs only one more try
                    self._is_at_live_place &= found_counter in self._unconfirmed  # or a stray try made it anew
                    await self._confirm(found_counter, etag, place, timeout_s)
                case Revoked():
                    self._deadline.end("it was revoked")
                case Departed():
                    self._side.start(self._side.follow_move)

    async def _confirm(self, counter: int, etag: str, place: Bucket, timeout_s: float) -> None:
        if (sent_at := self._unconfirmed.get(counter)) is not None:
            self._unconfirmed = {later: at for later, at in self._unconfirmed.items() if later > counter}
            self.etag = etag
            await self._prove(place, sent_at, timeout_s)

    async def _prove(self, place: Bucket, sent_at: Moment, timeout_s: float) -> None:
        self._unproven = place, sent_at
        if self._is_at_live_place or await self._is_live(place, timeout_s):
            self._is_at_live_place, self._unproven = True, None
            self._deadline.note_renewal(sent_at)
            self.on_renewed()

    async def _is_live(self, place: Bucket, timeout_s: float) -> bool:
        """A place that the store has left may have been cleared, and then takes a new heartbeat that nobody watches."""
        reply = await place.get(names.HEAD, length=FRONT_BYTES, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            self._side.note_failure("read head", reply)
        with suppress(Corrupt):
            if isinstance(reply, Fetched) and kind_of(reply.body) == Kind.CLOSED:
                self._side.start(self._side.follow_move)
            elif isinstance(reply, Fetched):
                return HeadBytes(reply.body).header.position.store_id == self._store_id
        return False
