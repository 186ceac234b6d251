"""Cuts a long turn short if its guest has died. It only saves time: anyone may swap `head` at any moment.

`head` gives the most that a turn may take, and cannot be changed without ending it. So a process that asks for a long
one keeps rewriting a small object, and those who wait for it read that.
"""

import asyncio
import math

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import WHATEVER, Fetched
from bucketlog.protocol import names
from bucketlog.replica.replica import Replica
from bucketlog.replica.state import Known
from bucketlog.tasks import Children, Flag
from bucketlog.writer.call.pending import Write
from bucketlog.writer.inbox.place import Inbox
from bucketlog.writer.policy import timing

_SHORT_S = 3.5  # a turn needs no renewal for this long, and ends this long after the last
_RENEWAL_GAP_S = 1.0
_READ_GAP_S = 0.5


class Turns:
    def __init__(self, client: BucketClient, replica: Replica, children: Children, work: Flag) -> None:
        self._client, self._env = client, client.env
        self._inbox = Inbox(client)
        self._replica = replica
        self._children = children
        self._work = work
        self._id = b""  # this process's
        self._asking: list[Write] = []  # for a long turn
        self._holding_until = -math.inf
        self._lapsed_round = -1

    def attend(self, known: Known, id: bytes, writes: list[Write], last_round_s: float) -> Known:
        """Renews or watches a long turn. Gives what is known, but with no time left for one that has lapsed."""
        info, client = known.combining, self._client
        is_long = bool(info.guest) and info.extra_ms > 1000 * _SHORT_S
        self._holding_until = known.advanced_at + info.extra_ms / 1000 if is_long and info.guest == id else -math.inf
        # From the time that it asks, since a far one would hear of its turn too late.
        is_slow = timing.turn_s(client.distance_s, client.latency_s, last_round_s) > _SHORT_S
        self._id, self._asking = id, [write for write in writes if write.is_large] if is_slow else []
        if self._is_renewing():
            self._children.ensure(self._keep_renewing)
        if not (is_long and known.header) or info.guest == id:
            return known
        if known.round != self._lapsed_round:
            self._children.ensure(self._watch)
            return known
        return replace(known, header=replace(known.header, combining=replace(info, extra_ms=0)))

    def _is_renewing(self) -> bool:
        return self._env.now() < self._holding_until or any(write.is_large for write in self._asking)

    async def _keep_renewing(self) -> None:
        while self._is_renewing():
            self._children.start(self._renew())  # on a fixed beat, however far the bucket is
            await asyncio.sleep(_RENEWAL_GAP_S)

    async def _renew(self) -> None:
        await self._inbox.put(names.renewal(self._id), self._env.random.randbytes(8), WHATEVER, lambda: True)

    async def _watch(self) -> None:
        env, known, etag = self._env, self._replica.known, None
        info, renewed_at = known.combining, env.now()
        ends_at = env.now() + info.extra_ms / 1000
        patience_s = _SHORT_S + _RENEWAL_GAP_S * env.random.random()  # so that they do not all take over at once
        while self._replica.known.round == known.round and env.now() < ends_at:
            if etag and env.now() - renewed_at > patience_s:  # a recovery never renews, and keeps its time
                self._lapsed_round = known.round
                return self._work.set()
            await asyncio.sleep(_READ_GAP_S)
            if isinstance(reply := await self._inbox.get(names.renewal(info.guest), etag), Fetched):
                etag, renewed_at = reply.etag, env.now()
