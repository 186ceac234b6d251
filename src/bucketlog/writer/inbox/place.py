"""The place where posts and the bell are kept. Every request for either goes through here."""

from collections.abc import Awaitable, Sequence
from functools import partial
from typing import TypeVar

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import WHATEVER, Deleted, Fetched, Hint, MaySend, NotModified, Page, Stored, Unknown

T = TypeVar("T")

REQUEST_TIMEOUT_S = 1.0
_MIRROR_TIMEOUT_S = 0.25
_DELETE_TIMEOUT_S = 10.0
_REMEMBERED_S = 4.0  # followers take a poll or two to respond, so with less their pace would swing
_MOST_WEIGHT = 0.03  # of one read


class Inbox:
    """In the client's bucket, which may be a directory bucket. Each call is one try."""

    def __init__(self, client: BucketClient, timeout_s: float = REQUEST_TIMEOUT_S, is_mirrors: bool = False) -> None:
        self._client, self.timeout_s, self._is_mirrors = client, timeout_s, is_mirrors
        self.note_failure = client.note_failure
        self.refused_share = 0.0  # of recent reads
        self._counted_at = client.env.now()

    @classmethod
    def of_mirror(cls, mirror: BucketClient, store: BucketClient) -> "Inbox":
        """Its requests are given up sooner, since it is quicker and there is another inbox to turn to."""
        return cls(mirror, _MIRROR_TIMEOUT_S + 2 * store.distance_s, is_mirrors=True)

    @property
    def url(self) -> str:
        return self._client.bucket.url

    @property
    def can_skip(self) -> bool:
        """Whether a listing can leave out the posts of earlier rounds. If not, it has all that are not yet deleted."""
        return self._client.bucket.capabilities.sorted_listings

    async def put(
        self, key: str, body: bytes, replaces: str, may_send: MaySend, delay_s: float = 0.0
    ) -> Stored | Unknown:
        put = partial(self._client.bucket.put, key, body, may_send=may_send)
        if self._is_mirrors:  # a condition is slower there, and waiting longer would only put off the other inbox
            return await put(replaces=WHATEVER, timeout_s=self.timeout_s)
        return await self._client.with_short_timeout(
            self.timeout_s + delay_s, lambda s: put(replaces=replaces, timeout_s=s)
        )

    async def get(self, key: str, unless_etag: str | None = None) -> Fetched | NotModified | Unknown:
        get = partial(self._client.bucket.get, key, unless_etag=unless_etag)
        return await self._client.short_read(self.timeout_s, lambda s: self._counted(get(timeout_s=s)))

    async def page(self, folder: str, after: str, token: str | None, most: int) -> Page | Unknown:
        """Names in any order. Those that sort before `after` may be left out."""
        ask = partial(self._client.bucket.list, folder, after=after if self.can_skip else "", token=token, names=most)
        return await self._client.short_read(self.timeout_s, lambda s: self._counted(ask(timeout_s=s)))

    async def _counted(self, read: Awaitable[T]) -> T:
        reply, now = await read, self._client.env.now()
        is_refused = isinstance(reply, Unknown) and (reply.hint is Hint.THROTTLED or reply.is_timeout)
        weight, self._counted_at = min(_MOST_WEIGHT, (now - self._counted_at) / _REMEMBERED_S), now
        self.refused_share += weight * (is_refused - self.refused_share)
        return reply

    async def delete(self, keys: Sequence[str]) -> Deleted | Unknown:
        return await self._client.bucket.delete(keys, timeout_s=_DELETE_TIMEOUT_S)
