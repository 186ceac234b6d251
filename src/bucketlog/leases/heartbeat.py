"""A grant's heartbeat object: counted renewals by the holder, until a watcher swaps one for "revoked"."""

from datetime import datetime
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Bucket, Fetched, Hint, Page, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.leases.grants import Terms
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, unwrap, wrap

_REVOKED: Final = b"revoked"
_COUNTER_BYTES: Final = 8
_DELETE_TIMEOUT_S: Final = 1.0


class Renewed(Struct, frozen=True):
    etag: str
    counter: int  # equal bytes share an ETag, so no two renewals may have the same


class Revoked(Struct, frozen=True):
    """The holder's deadline has passed, and no renewal can succeed."""


class Damaged(Struct, frozen=True):
    """Its bytes say nothing. A swap can still test whether its ETag has stood for a TTL."""

    etag: str


class Heartbeat:
    def __init__(self, checkout: Checkout, terms: Terms, bucket: Bucket | None = None) -> None:
        """`bucket` is for use on another loop than the checkout's."""
        self._checkout = checkout
        self._bucket = bucket or checkout.bucket
        self._token = terms.token.encode()
        self.key = terms.heartbeat

    @property
    def revoked_size(self) -> int:
        """No renewal has this size, so a listing hints at which objects are worth reading."""
        return len(self._encode(_REVOKED))

    async def renew(self, counter: int, replaces: str, timeout_s: float) -> Stored | Unknown:
        body = self._encode(counter.to_bytes(_COUNTER_BYTES))
        return await self._bucket.put(self.key, body, replaces=replaces, timeout_s=timeout_s)

    async def revoke(self, replaces: str) -> Stored | Unknown:
        return await self._bucket.put(self.key, self._encode(_REVOKED), replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)

    async def read(self, timeout_s: float = REQUEST_TIMEOUT_S) -> Renewed | Revoked | Damaged | Unknown:
        reply = await self._bucket.get(self.key, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            return await self._explain_denial(reply, timeout_s) if reply.hint is Hint.DENIED else reply
        if not isinstance(reply, Fetched):
            return Unknown(Hint.FAILED, f"{self.key}: a 304 that was not asked for")
        try:
            payload = unwrap(Kind.HEARTBEAT, self._checkout.store_id, reply.body)
        except Corrupt:
            return Damaged(reply.etag)
        if not payload.startswith(self._token):
            return Damaged(reply.etag)
        state = payload.removeprefix(self._token)
        return Revoked() if state == _REVOKED else Renewed(reply.etag, int.from_bytes(state))

    async def written_at(self, if_absent: float) -> float | None:
        """By the bucket's clock, and from a listing, so only ever a hint. None if there is none to be had."""
        page = await self._bucket.list(self.key, timeout_s=REQUEST_TIMEOUT_S)
        if isinstance(page, Unknown):
            return None
        try:
            return datetime.fromisoformat(page.entries[0].modified).timestamp() if page.entries else if_absent
        except ValueError:
            return None

    async def delete(self) -> None:
        """Only once the grant is closed or refused. What one try leaves behind, a sweeper deletes."""
        await self._bucket.delete([self.key], timeout_s=_DELETE_TIMEOUT_S)

    async def _explain_denial(self, denial: Unknown, timeout_s: float) -> Unknown:
        """Under a narrow policy S3 answers 403 for a missing key."""
        page = await self._bucket.list(self.key, timeout_s=timeout_s)
        if isinstance(page, Page) and not page.entries and page.next_token is None:
            return Unknown(Hint.MISSING, denial.detail)
        return denial

    def _encode(self, state: bytes) -> bytes:
        return wrap(Kind.HEARTBEAT, self._checkout.store_id, NO_LINEAGE, self._token + state)
