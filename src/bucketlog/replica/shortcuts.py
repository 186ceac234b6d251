"""Two cheaper ways for a writer to learn that another's round is confirmed. If neither works, it makes the full check.

In a calm log it asks for the next spare beside its polls, so that takes no trip of its own. In a busy log it asks for
nothing, and polls until the next round. journal/asking-ahead.md has the argument.
"""

import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Final, NamedTuple

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched, Hint
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.replica.replica import Replica
from bucketlog.stored_log.anchor import ANCHOR_BYTES, decode_anchor
from bucketlog.stored_log.spares import START_BYTES
from bucketlog.tasks import Children, Flag

_ASKING_GAP_S: Final = 0.035
_REPLY_S: Final = 0.1  # beyond the link's delay
_UNANSWERED_S: Final = 3.0  # of polls, after which other objects may fare better


class Looks(NamedTuple):
    """How a writer polls for a successor."""

    send: Callable[[], None]
    first_at: float
    gap_s: float
    until: float  # if a poll that is sent later finds none, there may never be one


class _Replies:
    """From one place."""

    def __init__(self, client: BucketClient) -> None:
        self.bucket = client.bucket
        self.spare = "", b""  # the last that was found: its name, and its first bytes
        self.anchored = b""  # the chain of the last round that a later read of the anchor did not pass
        self.is_refused = False  # so asking again would only add to the load


class Shortcuts:
    def __init__(self, client: BucketClient, replica: Replica) -> None:
        self._client, self._env, self._replica = client, client.env, replica
        self._replies = _Replies(client)
        self._children, self._heard = Children(), Flag()
        self._flying: list[str] = []
        replica.changed.relays.append(self._heard)

    def ask(self, spare: str) -> None:
        if (replies := self._current_replies()).spare[0] != spare:
            self._start(spare, self._read_spare(spare, replies))

    async def is_secured(self, frame: Frame, makers_until: float, spare_vouches: bool) -> bool:
        """Or has a successor. It goes on asking while the round's maker may be storing the spare."""
        spare, distance_s = names.spare(frame.lineage, frame.round, frame.previous), self._client.distance_s
        ask_at, (replies := self._current_replies()).is_refused = -math.inf, False
        give_up_at = max(makers_until, self._env.now()) + distance_s + _REPLY_S
        if spare_vouches:
            replies.anchored = frame.chain
        else:
            self._start(names.ANCHOR, self._read_anchor(frame, replies))
        while not (self._shows_secured(frame, spare) or self._replica.has_seen_successor(frame)):
            now = self._env.now()
            if ask_at <= min(now, makers_until) and not replies.is_refused:
                self.ask(spare)
                ask_at = now + max(_ASKING_GAP_S, distance_s / 4)
            will_ask = ask_at <= makers_until and not replies.is_refused
            if now >= give_up_at or not (will_ask or spare in self._flying or names.ANCHOR in self._flying):
                return False
            self._heard.clear()
            await self._heard.wait((ask_at if will_ask else give_up_at) - now)
        return True

    async def finds_successor(self, frame: Frame, looks: Looks) -> bool:
        look_at, give_up_at = looks.first_at, looks.until + _UNANSWERED_S
        while not self._replica.has_seen_successor(frame):
            known, now = self._replica.known, self._env.now()
            if known.confirmed_at >= looks.until or now >= give_up_at or known.round > frame.round:
                return False
            if now >= look_at:
                looks.send()
                look_at = now + looks.gap_s
            await self._replica.changed.wait(min(look_at, give_up_at) - now)
        return True

    async def close(self) -> None:
        await self._children.close()

    def _current_replies(self) -> _Replies:
        if self._replies.bucket is not self._client.bucket:
            self._replies = _Replies(self._client)
        return self._replies

    def _shows_secured(self, frame: Frame, spare: str) -> bool:
        key, start = (replies := self._current_replies()).spare
        return key == spare and frame.chain in start and replies.anchored == frame.chain

    def _start(self, key: str, reading: Coroutine[None, None, None]) -> None:
        def note_end(_: object) -> None:
            self._flying.remove(key)
            self._heard.set()

        self._flying.append(key)
        self._children.start(reading).add_done_callback(note_end)

    async def _read_spare(self, key: str, replies: _Replies) -> None:
        if start := await self._read_start(key, START_BYTES, replies):
            replies.spare = max(replies.spare, (key, start), key=lambda it: names.round_of(it[0]) or 0)

    async def _read_anchor(self, frame: Frame, replies: _Replies) -> None:
        with suppress(Corrupt):
            start = await self._read_start(names.ANCHOR, ANCHOR_BYTES, replies)
            if start and decode_anchor(start, self._replica.store_id).round <= frame.round:
                replies.anchored = frame.chain

    async def _read_start(self, key: str, length: int, replies: _Replies) -> bytes:
        """Empty if it fails."""
        if replies.bucket is not self._client.bucket:
            return b""
        if isinstance(reply := await self._client.get_start(key, length), Fetched):
            return reply.body
        replies.is_refused |= reply.hint is Hint.THROTTLED
        return b""
