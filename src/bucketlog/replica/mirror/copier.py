"""Copies versions of `head` to one object of the mirror, in the background. Nothing waits for it to succeed."""

import asyncio
import math
from collections.abc import Callable
from typing import Final

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, logger
from bucketlog.bucket.interface import CREATE, Fetched, Hint, NotModified, Stored, Unknown
from bucketlog.protocol.mirror_versions import ID_BITS, Label, Offer, Version, label_for, split_label, with_label
from bucketlog.tasks import Children

_TRIES: Final = 4

OnCopied = Callable[[Label, str], object]  # with the mirror's ETag


class Copier:
    def __init__(self, client: BucketClient, key: str, token: bytes, children: Children) -> None:
        self._client = client
        self._key = key
        self._token = token
        self._children = children
        self.version: Version | None = None  # the last that this process has seen there
        self.denied_at = -math.inf  # when it last found that it may not write
        self._next: tuple[Offer, OnCopied | None] | None = None
        self._copying: asyncio.Task[None] | None = None

    def prepare(self) -> None:
        """An offer is likely to follow, so find out meanwhile which version it would replace."""
        self._copying = self._children.ensure(self._run)

    def offer(self, offer: Offer, on_copied: OnCopied | None) -> None:
        """It takes the place of an earlier round's that is still waiting."""
        if not self._next or self._next[0].round <= offer.round:
            self._next = offer, on_copied
        self.prepare()

    async def finish(self, timeout_s: float | None = None) -> None:
        if self._copying and not self._copying.done():
            await asyncio.wait([self._copying], timeout=timeout_s)

    async def get(
        self, etag: str | None, start: int, timeout_s: float, length: int | None = None
    ) -> Fetched | NotModified | Unknown:
        reply = await self._client.bucket.get(
            self._key, unless_etag=etag, start=start, length=length, timeout_s=timeout_s
        )
        if isinstance(reply, Unknown):
            logger.debug("could not read the mirror: %s", reply.detail)
        return reply

    async def look(self) -> Unknown | None:
        reply = await self.get(self.version.etag if self.version else None, 0, HEAD_TIMEOUT_S)
        if isinstance(reply, Unknown):
            self.version = None
            return reply
        if isinstance(reply, Fetched):
            self.version = Version(reply.etag, split_label(reply.body, self._token)[1])
        return None

    async def create(self) -> None:
        await self._put(b"", None, CREATE)

    async def _run(self) -> None:
        if not self._next:
            await self.look()
        tries = 0
        while (waiting := self._next) and (tries := tries + 1) <= _TRIES:
            if await self._try(*waiting):
                self._next, tries = None if self._next is waiting else self._next, 0
        self._next = None

    async def _try(self, offer: Offer, on_copied: OnCopied | None) -> bool:
        """False if another try may do better."""
        if self.version is None and (failure := await self.look()) is not None:
            return failure.hint in (Hint.MISSING, Hint.DENIED)
        id = self._client.env.random.getrandbits(ID_BITS)
        if not (self.version and (label := label_for(offer, self.version, id))):
            return True
        reply = await self._put(with_label(offer.body, label, self._token), label, self.version.etag)
        if isinstance(reply, Stored) and on_copied:
            on_copied(label, reply.etag)
        return isinstance(reply, Stored) or reply.hint is Hint.DENIED

    async def _put(self, body: bytes, label: Label | None, replaces: str) -> Stored | Unknown:
        reply = await self._client.bucket.put(self._key, body, replaces=replaces, timeout_s=HEAD_TIMEOUT_S)
        self.version = Version(reply.etag, label) if isinstance(reply, Stored) else None
        if isinstance(reply, Unknown):
            logger.debug("could not write the mirror: %s", reply.detail)
            if reply.hint is Hint.DENIED:
                self.denied_at = self._client.env.now()
        return reply
