"""A heartbeat object: counted renewals by the holder, until a watcher swaps one for "revoked".

It keeps every grant that names it, except those that it excludes.
"""

from typing import Final, Protocol

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, Stored, Unknown
from bucketlog.bucket.listing import look_up
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import ENVELOPE_BYTES, FORMAT_VERSION, NO_LINEAGE, Kind, pack, unpack, unwrap, wrap

_REVOKED: Final = b"revoked"
_DEPARTED: Final = b"left at "
# Format 3 takes the first for a renewal, so it would not stop a holder of that format.
_OUTDATED: Final = _DEPARTED + b"the upgrade", _DEPARTED + b"format "
_ARRIVED: Final = b"came at "
_EXCLUDING: Final = b"excluding "
_REVOKED_WITH_FINISHED: Final = _REVOKED + b", though these have finished: "
_FINISHED: Final = "finished "
_COUNTER_BYTES: Final = 8
_FOREIGN_COUNTERS: Final = 1 << 63
_DELETE_TIMEOUT_S: Final = 1.0
_TOKEN_BYTES: Final = 16
_MARKER_DIGITS: Final = 20

# Nothing else has these sizes, so a listing hints at which objects are worth reading. One with exclusions is larger.
REVOKED_BYTES: Final = ENVELOPE_BYTES + _TOKEN_BYTES + len(_REVOKED)
MARKER_BYTES: Final = ENVELOPE_BYTES + _TOKEN_BYTES + len(_ARRIVED) + _MARKER_DIGITS


class Exclusion(Struct, frozen=True, array_like=True):
    """No renewal from this one on moves a grant's deadline, which may still be up to a TTL away."""

    made_at: float  # by the bucket's clock, so only ever a hint
    nonce: int = 0  # a move erases a break's, and a watcher must not count a second break from its sight of the first
    is_unused: bool = False  # its holder says that no work has begun under the grant, and none will


Exclusions = dict[str, Exclusion]  # by the grant's token, or its `finish_mark`


def finish_mark(token: str) -> str:
    """Says that the grant's work is done but unsaved. It is among the exclusions, which every writer passes on."""
    return _FINISHED + token


class _Excluding(Struct, array_like=True):
    counter: int
    exclusions: Exclusions
    stands_for: str
    first_break_at: float = 0.0


class Renewed(Struct, frozen=True):
    etag: str
    counter: int  # equal bytes share an ETag, so no two renewals may have the same; 0 in a move's `arrival`
    exclusions: Exclusions = {}
    stands_for: str = ""  # the ETag of an earlier version, to which only breaks have been added
    first_break_at: float = 0.0  # the `made_at` of the first of those
    finished: tuple[str, ...] = ()  # the tokens that have a `finish_mark`


class Revoked(Struct, frozen=True):
    """The holder's deadline has passed, and no renewal can succeed."""

    etag: str = ""
    finished: tuple[str, ...] = ()  # as in the version that it replaced


class Damaged(Struct, frozen=True):
    """A heartbeat whose bytes say nothing. A swap can still test whether its ETag has stood for a TTL."""

    etag: str


class Departed(Struct, frozen=True):
    """The store has left this place, and no renewal can succeed here."""


Reading = Renewed | Revoked | Departed | Damaged | Unknown


def departure(store_id: bytes, key: str, round: int) -> bytes:
    """The heartbeat for the place that a store leaves, where a holder that does not follow must lose its lease."""
    return _body(store_id, key, _DEPARTED + b"%d" % round)


def arrival(store_id: bytes, key: str, round: int) -> bytes:
    """The heartbeat for a store's new place. No watcher has seen this version, so each starts its count again."""
    return _body(store_id, key, _ARRIVED + b"%d" % round)


def outdating(store_id: bytes, key: str) -> bytes:
    """A holder of an older format takes it for a departure, and cannot renew. To a watcher it is the last renewal."""
    return _body(store_id, key, _OUTDATED[-1] + b"%d" % FORMAT_VERSION, 1)


def _renewal(counter: int, exclusions: Exclusions, stands_for: str = "", first_break_at: float = 0.0) -> bytes:
    if exclusions:
        stands_for = "" if stands_for == CREATE else stands_for
        return _EXCLUDING + pack(_Excluding(counter, exclusions, stands_for, first_break_at))
    return counter.to_bytes(_COUNTER_BYTES)


def _marker(number: int) -> bytes:
    return _ARRIVED + b"%0*d" % (_MARKER_DIGITS, number)


def _body(store_id: bytes, key: str, state: bytes, version: int = 0) -> bytes:
    return wrap(Kind.HEARTBEAT, store_id, NO_LINEAGE, _token_of(key) + state, version)


def _token_of(key: str) -> bytes:
    return key.rpartition("-")[2].encode()


class Store(Protocol):
    """A checkout, or a side loop for use on that."""

    @property
    def bucket(self) -> Bucket: ...

    @property
    def store_id(self) -> bytes: ...

    @property
    def env(self) -> Environment: ...


class Heartbeat:
    """One object. Each method makes its request once."""

    def __init__(self, store: Store, key: str) -> None:
        self._store = store
        self.key = key

    async def renew(self, counter: int, exclusions: Exclusions, replaces: str, timeout_s: float) -> Stored | Unknown:
        return await self._put(_renewal(counter, exclusions), replaces, timeout_s)

    async def stir(self, found: Renewed, timeout_s: float) -> Stored | Unknown:
        """Make watchers count again. It moves no deadline."""
        counter = _FOREIGN_COUNTERS + self._store.env.random.getrandbits(62)
        return await self.renew(counter, found.exclusions, found.etag, timeout_s)

    async def place_marker(self, number: int) -> Stored | Unknown:
        """Where there is no heartbeat. Its holder renews over it. No two may have the same number."""
        return await self._put(_marker(number), CREATE, REQUEST_TIMEOUT_S)

    async def revoke(self, replaces: str, finished: tuple[str, ...] = ()) -> Stored | Unknown:
        return await self._put(
            _REVOKED_WITH_FINISHED + pack(finished) if finished else _REVOKED, replaces, REQUEST_TIMEOUT_S
        )

    async def exclude(self, found: Renewed, more: Exclusions, timeout_s: float) -> Stored | Unknown:
        """Names broken grants in the heartbeat. Watchers of its other grants go on counting, where that is safe.

        On a server like MinIO the swap also succeeds if the heartbeat has been renewed and deleted since it was read.
        """
        stands_for = "" if may_swap_twice(self._store.bucket) else found.stands_for or found.etag
        first_break_at = found.first_break_at or min(exclusion.made_at for exclusion in more.values())
        state = _renewal(found.counter, found.exclusions | more, stands_for, first_break_at)
        return await self._put(state, found.etag, timeout_s)

    async def read(self, timeout_s: float = REQUEST_TIMEOUT_S) -> Reading:
        reply = await self._store.bucket.get(self.key, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            return await self._explain_denial(reply, timeout_s) if reply.hint is Hint.DENIED else reply
        if not isinstance(reply, Fetched):
            return Unknown(Hint.FAILED, f"{self.key}: a 304 that was not asked for")
        try:
            return self._decode(reply)
        except Corrupt:
            return Damaged(reply.etag)

    def _decode(self, reply: Fetched) -> Reading:
        payload, token = unwrap(Kind.HEARTBEAT, self._store.store_id, reply.body), _token_of(self.key)
        if not payload.startswith(token):
            return Damaged(reply.etag)
        state = payload.removeprefix(token)
        if state == _REVOKED:
            return Revoked(reply.etag)
        if state.startswith(_REVOKED_WITH_FINISHED):
            return Revoked(reply.etag, tuple(unpack(state.removeprefix(_REVOKED_WITH_FINISHED), list[str])))
        if state.startswith(_DEPARTED) and not state.startswith(_OUTDATED):
            return Departed()
        if state.startswith(_EXCLUDING):
            found = unpack(state.removeprefix(_EXCLUDING), _Excluding)
            finished = tuple(key.removeprefix(_FINISHED) for key in found.exclusions if key.startswith(_FINISHED))
            return Renewed(
                reply.etag, found.counter, found.exclusions, found.stands_for, found.first_break_at, finished
            )
        counter = int.from_bytes(state) if len(state) == _COUNTER_BYTES else 0
        return Renewed(reply.etag, counter)

    async def written_at(self, if_absent: float) -> float | None:
        """Its date in a listing, by the bucket's clock, and so only a hint. None if there is none to be had."""
        entry = await look_up(self._store.bucket, self.key, REQUEST_TIMEOUT_S)
        if isinstance(entry, Unknown):
            return None
        return entry.modified if entry and entry.size != MARKER_BYTES else if_absent

    async def delete(self) -> None:
        """Only once all of its grants are closed or refused. What one try leaves behind, a sweeper deletes."""
        await self._store.bucket.delete([self.key], timeout_s=_DELETE_TIMEOUT_S)

    async def is_missing_by(self, failure: Unknown, timeout_s: float) -> bool:
        if failure.hint is Hint.DENIED and failure.may_be_missing:
            failure = await self._explain_denial(failure, timeout_s)
        return failure.hint is Hint.MISSING

    async def _explain_denial(self, denial: Unknown, timeout_s: float) -> Unknown:
        """Under a narrow policy S3 answers 403 for a missing key."""
        if await look_up(self._store.bucket, self.key, timeout_s) is None:
            return Unknown(Hint.MISSING, denial.detail)
        return denial

    async def _put(self, state: bytes, replaces: str, timeout_s: float) -> Stored | Unknown:
        body = _body(self._store.store_id, self.key, state)
        return await self._store.bucket.put(self.key, body, replaces=replaces, timeout_s=timeout_s)
