"""A grant's heartbeat object: counted renewals by the holder, until a watcher swaps one for "revoked"."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Final, Protocol

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Retry
from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, Stored, Unknown
from bucketlog.bucket.listing import look_up
from bucketlog.environment import Environment, Moment
from bucketlog.errors import Corrupt
from bucketlog.leases.deadline import LeaseDeadline
from bucketlog.leases.grants import BROKEN, Terms
from bucketlog.leases.side_loop import SideLoop
from bucketlog.protocol.encoding import FORMAT_VERSION, NO_LINEAGE, Kind, kind_of, unwrap, wrap
from bucketlog.protocol.head import HeadBytes

_REVOKED: Final = b"revoked"
_DEPARTED: Final = b"left at "
_OUTDATED: Final = _DEPARTED + b"the upgrade"
_ARRIVED: Final = b"came at "
_BROKEN: Final = b"broken as "
_COUNTER_BYTES: Final = 8
_RENEWERS_COUNTERS: Final = 1 << 62  # a holder's own start at 1
_FOREIGN_COUNTERS: Final = 1 << 63
_DELETE_TIMEOUT_S: Final = 1.0
_LATE_TIMER_S = 0.02
_MOST_WAITS = 4
_MOST_SLOWING = 6


class Renewed(Struct, frozen=True):
    etag: str
    counter: int  # equal bytes share an ETag, so no two renewals may have the same; 0 in a move's `arrival`
    is_marker: bool = False  # it only stands in for an absence, and moved no deadline


class Revoked(Struct, frozen=True):
    """The holder's deadline has passed, and no renewal can succeed."""


class Broken(Struct, frozen=True):
    """No renewal can succeed, but the holder's deadline may be up to a TTL away."""

    etag: str


class Damaged(Struct, frozen=True):
    """Its bytes say nothing. A swap can still test whether its ETag has stood for a TTL."""

    etag: str


class Departed(Struct, frozen=True):
    """The store has left this place, and no renewal can succeed here."""


def departure(store_id: bytes, key: str, round: int) -> bytes:
    """For the place that a store leaves at that round, where a holder that does not follow must lose its lease."""
    return _body(store_id, key, _DEPARTED + b"%d" % round)


def arrival(store_id: bytes, key: str, round: int) -> bytes:
    """For the new place. No watcher has seen this version, so each starts its count again."""
    return _body(store_id, key, _ARRIVED + b"%d" % round)


def outdating(store_id: bytes, key: str) -> bytes:
    """A holder of an older format takes it for a departure, and cannot renew. To a watcher it is the last renewal."""
    return _body(store_id, key, _OUTDATED + b" to format %d" % FORMAT_VERSION, 1)


def _marker(number: int) -> bytes:
    return _ARRIVED + b"%020d" % number


def _body(store_id: bytes, key: str, state: bytes, version: int = 0) -> bytes:
    return wrap(Kind.HEARTBEAT, store_id, NO_LINEAGE, key.rpartition("-")[2].encode() + state, version)


class Store(Protocol):
    """A checkout, or a side loop for use on that."""

    @property
    def bucket(self) -> Bucket: ...

    @property
    def store_id(self) -> bytes: ...

    @property
    def env(self) -> Environment: ...


class Heartbeat:
    """One grant's object. Each method makes its request once."""

    def __init__(self, store: Store, terms: Terms) -> None:
        self._store = store
        self._token = terms.token.encode()
        self.key = terms.heartbeat

    @property
    def revoked_size(self) -> int:
        """No renewal has this size, so a listing hints at which objects are worth reading."""
        return len(_body(self._store.store_id, self.key, _REVOKED))

    @property
    def marker_size(self) -> int:
        """Nothing else has this size."""
        return len(_body(self._store.store_id, self.key, _marker(0)))

    async def renew(self, counter: int, replaces: str, timeout_s: float) -> Stored | Unknown:
        return await self._put(counter.to_bytes(_COUNTER_BYTES), replaces, timeout_s)

    async def stir(self, replaces: str, timeout_s: float) -> Stored | Unknown:
        """Make watchers count again. It moves no deadline."""
        return await self.renew(_FOREIGN_COUNTERS + self._store.env.random.getrandbits(62), replaces, timeout_s)

    async def place_marker(self, number: int) -> Stored | Unknown:
        """Where there is no heartbeat. A holder of any release renews over it. No two may have the same number."""
        return await self._put(_marker(number), CREATE, REQUEST_TIMEOUT_S)

    async def revoke(self, replaces: str) -> Stored | Unknown:
        return await self._put(_REVOKED, replaces, REQUEST_TIMEOUT_S)

    async def mark_broken(self, replaces: str, timeout_s: float) -> Stored | Unknown:
        """Its bytes are new each time, or a watcher could count from an earlier sight of them."""
        return await self._put(_BROKEN + self._store.env.random.randbytes(8).hex().encode(), replaces, timeout_s)

    async def read(
        self, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> Renewed | Revoked | Broken | Departed | Damaged | Unknown:
        reply = await self._store.bucket.get(self.key, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            return await self._explain_denial(reply, timeout_s) if reply.hint is Hint.DENIED else reply
        if not isinstance(reply, Fetched):
            return Unknown(Hint.FAILED, f"{self.key}: a 304 that was not asked for")
        try:
            payload = unwrap(Kind.HEARTBEAT, self._store.store_id, reply.body)
        except Corrupt:
            return Damaged(reply.etag)
        if not payload.startswith(self._token):
            return Damaged(reply.etag)
        state = payload.removeprefix(self._token)
        if state == _REVOKED:
            return Revoked()
        if state.startswith(_BROKEN):
            return Broken(reply.etag)
        if state.startswith(_DEPARTED) and not state.startswith(_OUTDATED):
            return Departed()
        if state.startswith(_ARRIVED):
            return Renewed(reply.etag, 0, is_marker=len(reply.body) == self.marker_size)
        return Renewed(reply.etag, int.from_bytes(state))

    async def written_at(self, if_absent: float) -> float | None:
        """By the bucket's clock, and from a listing, so only ever a hint. None if there is none to be had."""
        entry = await look_up(self._store.bucket, self.key, REQUEST_TIMEOUT_S)
        if isinstance(entry, Unknown):
            return None
        return entry.modified if entry and entry.size != self.marker_size else if_absent

    async def delete(self) -> None:
        """Only once the grant is closed or refused. What one try leaves behind, a sweeper deletes."""
        await self._store.bucket.delete([self.key], timeout_s=_DELETE_TIMEOUT_S)

    async def _explain_denial(self, denial: Unknown, timeout_s: float) -> Unknown:
        """Under a narrow policy S3 answers 403 for a missing key."""
        if await look_up(self._store.bucket, self.key, timeout_s) is None:
            return Unknown(Hint.MISSING, denial.detail)
        return denial

    async def _put(self, state: bytes, replaces: str, timeout_s: float) -> Stored | Unknown:
        body = _body(self._store.store_id, self.key, state)
        return await self._store.bucket.put(self.key, body, replaces=replaces, timeout_s=timeout_s)


class Renewal:
    """Renews one heartbeat on the side loop, from before its grant is decided until its deadline ends.

    Each try has its own counter and is sent once, so the bytes in the bucket tell which send to count from.
    """

    def __init__(
        self, side: SideLoop, terms: Terms, deadline: LeaseDeadline, may_write: Callable[[], bool] | None = None
    ) -> None:
        """`may_write` is for one who renews in the holder's stead, and is asked just before each write."""
        self._env = side.env
        self._store_id = side.store_id
        self._may_write = may_write or (lambda: True)
        # The holder and its other renewers may have written too, and no two may use the same counter.
        self._first_counter = _RENEWERS_COUNTERS + side.env.random.getrandbits(61) if may_write else 0
        self._side = side
        self._heartbeat = Heartbeat(side, terms)
        self._deadline = deadline
        self._timing = deadline.timing
        self._etag = CREATE
        self._last_counter = 0
        self._has_marked = False
        self._is_at_live_place = False  # as `head` has shown since the heartbeat was created
        self._unproven: tuple[Bucket, Moment] | None = None  # a stored renewal that waits for that
        self._tries: list[asyncio.Task[None]] = []
        self._unconfirmed: dict[int, Moment] = {}  # when each counter was sent
        self.on_renewed: Callable[[], object] = lambda: None

    @property
    def has_written(self) -> bool:
        return self._has_marked or self._last_counter > 0

    @property
    def etag(self) -> str:
        return self._etag

    def note_etag(self, etag: str) -> None:
        """Of another renewer's write. It spares a refused try and a read, and a wrong one costs only those."""
        self._etag = etag

    async def run(self) -> None:
        deadline = self._deadline
        if self._timing.first_write_s < self._timing.renewal_s:
            self._tries.append(asyncio.create_task(self._place_marker()))
        try:
            while not deadline.has_ended:
                due_s = self._env.random.uniform(self._timing.soonest_renewal_s, self._timing.renewal_s)
                while (wait_s := due_s - self._env.age_s(deadline.renewed_at)) > 0.001:
                    await self._side.overslept.wait(wait_s)
                with self._side.hurrying(), self._side.bucket.needing_keys_within(self._timing.login_pause_s):
                    await self._renew()
        finally:
            for task in self._tries:
                task.cancel()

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
        if isinstance(reply, Stored | Renewed) and not self._last_counter:
            self._etag = reply.etag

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
        place, reply = self._side.bucket, await self._heartbeat.renew(counter, self._etag, timeout_s)
        if isinstance(reply, Stored):
            await self._confirm(counter, reply.etag, place, timeout_s)
            return
        self._side.note_failure("renew a lease", reply)
        if reply.hint in (Hint.RACED, Hint.FAILED):  # this try or an earlier one may have landed unheard
            place = self._side.bucket
            match await self._heartbeat.read(timeout_s):
                case Renewed(etag, found_counter):
                    self._etag = etag  # a move's too; a late answer costs only one more try
                    self._is_at_live_place &= found_counter in self._unconfirmed  # or a stray try made it anew
                    await self._confirm(found_counter, etag, place, timeout_s)
                case Revoked():
                    self._deadline.end("it was revoked")
                case Broken():
                    self._deadline.end(BROKEN)
                case Departed():
                    self._side.start(self._side.follow_move)

    async def _confirm(self, counter: int, etag: str, place: Bucket, timeout_s: float) -> None:
        if (sent_at := self._unconfirmed.get(counter)) is not None:
            self._unconfirmed = {later: at for later, at in self._unconfirmed.items() if later > counter}
            self._etag = etag
            await self._prove(place, sent_at, timeout_s)

    async def _prove(self, place: Bucket, sent_at: Moment, timeout_s: float) -> None:
        self._unproven = place, sent_at
        if self._is_at_live_place or await self._is_live(place, timeout_s):
            self._is_at_live_place, self._unproven = True, None
            self._deadline.note_renewal(sent_at)
            self.on_renewed()

    async def _is_live(self, place: Bucket, timeout_s: float) -> bool:
        """A place that the store has left may have been cleared, and then takes a new heartbeat that nobody watches."""
        reply = await self._side.read_front(place, timeout_s)
        if isinstance(reply, Unknown):
            self._side.note_failure("read head", reply)
        with suppress(Corrupt):
            if isinstance(reply, Fetched) and kind_of(reply.body) == Kind.CLOSED:
                self._side.start(self._side.follow_move)
            elif isinstance(reply, Fetched):
                return HeadBytes(reply.body).header.position.store_id == self._store_id
        return False
