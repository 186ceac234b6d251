"""Keeps one store's heartbeats going on a side loop, with no use of the local copy.

Renewals alone prove nothing after a `recover`, which may never have heard of a grant. So a lease also needs a recent
`head` of the log that granted it. The local copy gives that for nothing. When it falls behind, the front of `head` is
read instead, once for all leases: within one log, a grant passes to another only after its heartbeat has been revoked
or has excluded it, which no renewal misses.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Final, Generic, Protocol, TypeVar

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt
from bucketlog.leases.deadline import LOG_GONE
from bucketlog.leases.holding.renewal import FRONT_BYTES, KeptHeartbeat
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.position import Position

TICK_S: Final = 0.5  # sooner than any lease's first renewal
_SIDE_CHECK_FACTOR: Final = 1.25  # the checkout's own poll gets the first chance


class Renewable(KeptHeartbeat, Protocol):
    lineage: bytes  # the newest that is known to carry its first grant
    generation: int  # of its newest grant; 0 while all are pending

    def keep_renewing(self) -> None: ...

    def stop(self, reason: str) -> None: ...


H = TypeVar("H", bound=Renewable)


class Renewals(Generic[H]):
    """Safe from any thread. `on_lost` is called on the side loop, for each heartbeat as it is dropped."""

    def __init__(self, side: SideLoop, on_lost: Callable[[H], object] = lambda heartbeat: None) -> None:
        self._side, self._env, self._on_lost = side, side.env, on_lost
        self._heartbeats: dict[H, None] = {}

    def add(self, heartbeat: H) -> None:
        self._heartbeats[heartbeat] = None
        if len(self._heartbeats) == 1:  # it ends only when it finds none
            self._side.start(self._tick)

    def granted(self) -> list[H]:
        return [each for each in self._heartbeats.copy() if each.generation and not each.deadline.has_ended]

    def close(self, reason: str) -> None:
        for heartbeat in self._heartbeats.copy():
            heartbeat.stop(reason)
        self._side.cancel(self._tick)
        self._side.cancel(self._check_head)
        self._side.cancel(self._side.follow_move)
        self._side.close()

    async def _tick(self) -> None:
        timers_now = asyncio.get_running_loop().time
        while self._heartbeats:
            began_at, timers_at = self._env.moment(), timers_now()
            await asyncio.sleep(TICK_S)
            if self._env.age_s(began_at) > timers_now() - timers_at + TICK_S / 2:
                self._side.overslept.notify()
            for heartbeat in self._heartbeats.copy():
                self._look_after(heartbeat)
            if any(map(self._is_overdue, self._heartbeats.copy())):
                self._side.start(self._check_head)

    def _look_after(self, heartbeat: H) -> None:
        try:
            if heartbeat.deadline.has_ended:
                del self._heartbeats[heartbeat]
                self._on_lost(heartbeat)
            else:
                heartbeat.keep_renewing()
        except Exception as error:  # every other lease, now or later, needs the next tick
            self._side.note_failure("renew a lease", Unknown(Hint.FAILED, repr(error)))

    def _is_overdue(self, heartbeat: H) -> bool:
        deadline = heartbeat.deadline
        return self._env.age_s(deadline.seen_open_at) > _SIDE_CHECK_FACTOR * deadline.timing.head_check_s

    async def _check_head(self) -> None:
        """One try: the next tick makes another."""
        sent_at = self._env.moment()
        granted = {heartbeat: heartbeat.generation for heartbeat in self.granted()}  # later ones may not show yet
        timeout_s = min([REQUEST_TIMEOUT_S, *(heartbeat.deadline.timing.ttl_s / 2 for heartbeat in granted)])
        with self._side.hurrying(), suppress(Corrupt):
            if (fetched := await self._read_head(FRONT_BYTES, timeout_s)) is None:
                return
            head = None
            if any(heartbeat.lineage != fetched.header.position.lineage for heartbeat in granted):
                if (fetched := await self._read_head(None, timeout_s)) is None:
                    return
                head = fetched.whole()
            for heartbeat, generation in granted.items():
                self._judge(heartbeat, generation, fetched.header.position, head, sent_at)

    async def _read_head(self, length: int | None, timeout_s: float) -> HeadBytes | None:
        reply = await self._side.bucket.get(names.HEAD, length=length, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            self._side.note_failure("read head", reply)
        if isinstance(reply, Fetched) and kind_of(reply.body) == Kind.CLOSED:
            self._side.start(self._side.follow_move)
            return None
        return HeadBytes(reply.body) if isinstance(reply, Fetched) else None

    def _judge(self, heartbeat: H, generation: int, position: Position, head: Head | None, sent_at: Moment) -> None:
        is_same_log = heartbeat.lineage == position.lineage or (
            head and _was_only_rewound_since(heartbeat.lineage, head)
        )
        if is_same_log and position.store_id == self._side.store_id and position.commit >= generation:
            heartbeat.lineage = position.lineage
            heartbeat.deadline.note_open(sent_at)
        else:
            heartbeat.stop(LOG_GONE)


def _was_only_rewound_since(lineage: bytes, head: Head) -> bool:
    """Grants outlast a rewind, but not a recovery."""
    for later in reversed(head.index.lineages):
        if later.id == lineage:
            return True
        if later.cause != "rewind":
            break
    return False
