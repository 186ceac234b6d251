"""What a bucket can tell us.

Only three things are evidence: bytes whose checksum holds, a 304, and a conditional write that succeeded.
Everything else is `Unknown`, which has no body and no truth value, so no caller can take it for absence.
"""

import enum
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import Final, NoReturn, Protocol

from msgspec import Struct

CREATE: Final = "*"  # in place of an ETag: write only if there is no such object
WHATEVER: Final = "whatever"  # in place of an ETag: write in any case. Only for an object that proves nothing
SLOWEST_LINK_BYTES_PER_S: Final = 8 << 10  # for all of a process's transfers together

MaySend = Callable[[], bool]  # asked at the last moment, since keys and a connection can take seconds


class Hint(enum.Enum):
    """A guess at why a request gave no evidence. It may steer pacing, messages and what to try next."""

    UNSENT = "not sent"  # the one certain hint: no byte of the request left this process
    MISSING = "not found"  # 404 NoSuchKey
    RACED = "lost a race"  # 409 or 412
    DENIED = "denied"  # credentials, permissions, region or bucket name: waiting seldom helps
    THROTTLED = "throttled"  # 503 or 429
    FAILED = "failed"


class Unknown(Struct, frozen=True):
    hint: Hint
    detail: str  # for people; never holds a secret
    status: int = 0
    code: str = ""  # S3's error code
    is_timeout: bool = False
    refused_bytes: int = 0  # the size of its body, if that was called too large

    @property
    def may_be_missing(self) -> bool:
        """Under a narrow policy S3 hides a missing key behind a denial. Only a listing tells the two apart."""
        return self.hint is Hint.MISSING or self.code == "AccessDenied"

    def __bool__(self) -> NoReturn:
        raise TypeError("an unknown answer is neither true nor false")


WITHHELD: Final = Unknown(Hint.UNSENT, "its deadline passed before it could be sent")


class Fetched(Struct, frozen=True):
    """All the bytes that the reply announced. The caller must still check their checksum."""

    body: bytes
    etag: str
    object_size: int
    expiration: str = ""  # when, and by which rule, the server means to delete it
    modified: float | None = None  # whole Unix seconds, by the bucket's clock
    encryption: str = ""  # its kind, if the server names one
    kms_key: str = ""  # likewise


class NotModified(Struct, frozen=True):
    """The object still has the ETag that was sent."""


class Stored(Struct, frozen=True):
    etag: str


class Listed(Struct, frozen=True, gc=False):
    key: str
    etag: str
    size: int
    modified: float  # Unix seconds, by the bucket's clock


class Page(Struct, frozen=True):
    """Keys that existed. A key missing from a page proves nothing, and an empty page may have a successor."""

    entries: list[Listed]
    next_token: str | None


class Version(Struct, frozen=True):
    id: str
    etag: str


class Deleted(Struct, frozen=True):
    """Every key was deleted, or was not there."""


class Traffic(Struct):
    """What a bucket's requests have met. The counts are of slow transfers, whose body has moved for over a second."""

    moved_bytes: int = 0
    under_way: int = 0
    ended: int = 0
    will_fan_out: bool = False  # its first reply will lead to many requests at once
    first_sent_at: float = 0.0  # of any request. The wait for keys and a connection before it says nothing of distance
    keys_expired_s: float = (
        0.0  # for how long keys that nothing can renew have been refused as expired, with no success
    )


class Capabilities(Struct, frozen=True):
    """What differs between kinds of bucket."""

    sorted_listings: bool  # otherwise a listing has no order and no `after`, and its prefix is empty or ends in "/"
    md5_etags: bool  # otherwise an ETag never says anything of the bytes


GENERAL_PURPOSE: Final = Capabilities(sorted_listings=True, md5_etags=True)
DIRECTORY: Final = Capabilities(sorted_listings=False, md5_etags=False)  # S3 Express One Zone


class Bucket(Protocol):
    """Keys are relative to the store's prefix. Each call is one request, never resent, and raises nothing.

    A request is given up when it makes no progress for `timeout_s`, or drips slower than any real link.
    No request waits for another's connection, so a transfer never delays a renewal.
    """

    url: str
    traffic: Traffic
    server: str  # the `Server` header of its last answer
    capabilities: Capabilities
    is_portable: bool  # a `twin` works on another thread or, once pickled, in another process

    @property
    def keys_and_settings(self) -> object:
        """Only to compare: it changes when a new `twin` would start with others."""

    def has_current_keys(self, printed: bytes = b"") -> bool:
        """Whether a new process would get the same. `printed` is the output of its `credential_process`, if any."""

    def needing_keys_within(self, seconds: float) -> AbstractContextManager[None]:
        """Meanwhile a program that fails to give keys is run again after that long at most."""

    def address(self) -> str:
        """Tells this bucket from any that holds a copy under the same URL. It is known once a request has worked."""

    @property
    def endpoint(self) -> str:
        """What the settings call the server; empty for AWS. One server may have several names."""

    async def get(
        self,
        key: str,
        *,
        timeout_s: float,
        unless_etag: str | None = None,
        start: int = 0,
        length: int | None = None,
        last: int = 0,
    ) -> Fetched | NotModified | Unknown:
        """Read the object, or up to `length` bytes of it from `start`, or else up to `last` bytes from its end."""

    async def old_versions(self, key: str, *, timeout_s: float, after: str = "") -> Sequence[Version] | Unknown:
        """The next that were replaced or deleted, newest first, past the id `after`. Empty if there are no more."""

    async def get_version(self, key: str, id: str, *, timeout_s: float) -> Fetched | Unknown: ...

    async def vouches_for(self, key: str, body: bytes, *, timeout_s: float, version: Version | None = None) -> bool:
        """Whether the server gives a checksum of the object or version, besides its ETag, that is these bytes'."""

    async def put(
        self, key: str, body: bytes, *, replaces: str, timeout_s: float, may_send: MaySend | None = None
    ) -> Stored | Unknown:
        """Write if the object's ETag is `replaces`, or with `CREATE` if there is none."""

    async def list(
        self, prefix: str, *, timeout_s: float, after: str = "", token: str | None = None, names: int = 0
    ) -> Page | Unknown:
        """One page of the keys that start with `prefix` and sort after the key `after`.

        `names` asks for at most that many keys and nothing else about them, which is quicker to read.
        """

    async def delete(self, keys: Sequence[str], *, timeout_s: float) -> Deleted | Unknown:
        """Delete up to 1,000 keys."""

    async def lifecycle_threat(self, *, timeout_s: float) -> str | Unknown:
        """The rule that would take this place's objects away, for people. Empty if the server shows none."""

    def time(self) -> float | None:
        """The bucket's clock in Unix seconds, carried forward from its replies; None before the first."""

    async def close(self) -> None: ...
