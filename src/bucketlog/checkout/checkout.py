"""One process's handle on a checkout: its local copy, and the log that it follows and writes to."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from bucketlog.bucket.client import BucketClient, DamagedObject, logger
from bucketlog.checkout.access import WriteAccess
from bucketlog.errors import Corrupt, Error, NotRestored, OutcomeUnknown, without_advice
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.replica.compacting import keep_compact
from bucketlog.replica.follower import Follower
from bucketlog.replica.replica import NOT_RESTORED, Replica
from bucketlog.tasks import retrieve_failure, stop
from bucketlog.writer.commit import CLOSED, Committer
from bucketlog.writer.doubts import Doubts
from bucketlog.writer.pending import Fence
from bucketlog.writer.writer import Writer

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 30.0
_FROZEN_S = 2.0

writes_under_way: dict[object, Sequence[Fence]] = {}  # of all this process's checkouts, each with its fences


class Checkout:
    def __init__(self, folder: Path, store_id: bytes, client: BucketClient) -> None:
        self.folder = folder  # the .bucketlog directory
        self.store_id = store_id
        self.client = client
        self.bucket = client.bucket
        self.env = env = client.env
        self.timeout_s = client.patience_s
        self.local = LocalCopy(folder, env, store_id)
        self.replica = Replica(self.client, self.local, store_id)
        self.follower = Follower(self.replica, self.local, env)
        self.writer = Writer(self.client, self.local, self.replica)
        self.access = WriteAccess(folder, client)
        self._committer = Committer(self.client, self.replica, self.writer, Doubts(folder))
        self.settle_doubts = partial(self._committer.settle_doubts, self.timeout_s)
        self.tracking = self._committer.tracking
        self._is_following = False
        self._is_closed = False
        self._background: dict[asyncio.Task[None], None] = {}
        self._readings: dict[asyncio.Task[Any], None] = {}

    def follow(self) -> None:
        """Keep up with the log until closed."""
        if not self._is_following and not self._committer.is_closed:
            self._is_following = True
            self.in_background(self.follower.run())
            self.in_background(keep_compact(self.local, self.replica, self.client, self.note_damage))

    def in_background(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `work` until it ends or the checkout is closed."""
        task = asyncio.create_task(work)
        self._background[task] = None
        task.add_done_callback(self._background.pop)
        return task

    @property
    def position(self) -> Position:
        """Where the local copy is, with no claim that this is current."""
        if (status := self.local.status()) is None:
            raise NotRestored(NOT_RESTORED)
        return status.position

    async def sync(self) -> Position:
        """Reach a position that was current after this call began."""
        await self.while_progressing(self.replica.sync())
        return self.position

    async def head(self) -> Head:
        """Like `sync`, giving all of `head`."""
        return await self.while_progressing(self.replica.whole_head())

    async def while_progressing(self, reading: Awaitable[T]) -> T:
        """Raises `Unavailable` once a whole timeout passes in which no new object arrives."""
        task = asyncio.ensure_future(reading)
        task.add_done_callback(retrieve_failure)
        self._readings[task] = None
        try:
            while not self._is_closed:
                progress, began_at = self.client.progress, self.env.now()
                if (await asyncio.wait([task], timeout=self.timeout_s))[0]:
                    if task.cancelled():
                        break
                    return task.result()
                was_frozen = self.env.now() - began_at > self.timeout_s + _FROZEN_S  # as a job is through an outage
                if self.client.progress == progress and not was_frozen:
                    raise self.client.unavailable(f"catch up with {self.bucket.url}")
            raise Error(CLOSED)
        finally:
            del self._readings[task]
            if not task.done():
                await stop(task)  # the caller may be about to close the generator that it is reading

    def fresh_view(self, max_staleness_s: float | None) -> LocalView | None:
        """The local copy, if it may answer without asking the bucket. Safe from any thread."""
        if self.replica.is_damaged:
            return None
        view = self.local.view()
        if (header := self.replica.header) and view.position.round < header.position.round:
            return None  # it lacks a write that this process saved
        if self.local.unapplied.reach_past(view.position.round):
            return None  # or that another process of this checkout did
        if max_staleness_s is None:
            return view
        return view if view.status.age_s(self.env) < max_staleness_s else None

    async def read(self, reader: Callable[[LocalView], T], max_staleness_s: float | None) -> T:
        """Run `reader` on a view that is fresh enough, repairing the local copy if it meets damage."""
        if self.follower.note_read():
            self.follower.wake()
        for is_retry in False, True:
            try:
                if (view := self.fresh_view(max_staleness_s)) is None:
                    await self.sync()
                    view = self.local.view()
                return reader(view)
            except Corrupt as error:
                if is_retry:
                    raise
                self.note_damage(error)
        raise RuntimeError("unreachable")

    def note_damage(self, error: Corrupt) -> None:
        """The next poll repairs the local copy. Safe from any thread."""
        if isinstance(error, DamagedObject):
            return
        if not self.replica.is_damaged:
            logger.warning("%s. It will be repaired from the bucket.", without_advice(error))
        self.replica.is_damaged = True

    async def commit(self, request: Request, fences: Sequence[Fence] = (), timeout_s: float | None = None) -> Decision:
        """Save the request, or raise. When it returns, the local copy holds the write."""
        writes_under_way[write := object()] = fences
        try:
            if self.access.is_doubted:
                await self.access.require()
            return await self._committer.commit(request, fences, timeout_s or self.timeout_s)
        except OutcomeUnknown:
            if self.client.was_denied:
                self.access.doubt()
            raise
        finally:
            del writes_under_way[write]

    async def outcome(self, id: bytes) -> Decision | None:
        return await self._committer.outcome(id, self.timeout_s)

    async def wait_for_round(self, after: int, timeout_s: float | None = None) -> Position:
        """The local position once it is past that round, or after the timeout. It keeps the checkout awake."""
        give_up_at = math.inf if timeout_s is None else self.env.now() + timeout_s
        self.follow()
        with self.follower.watching():
            while (position := await self._sound_position()).round <= after and self.env.now() < give_up_at:
                await self.replica.changed.wait(None if timeout_s is None else give_up_at - self.env.now())
                if self.follower.error:
                    raise self.follower.error
        return position

    async def _sound_position(self) -> Position:
        if not (self.replica.is_damaged or self._is_closed):
            try:
                return self.position
            except Corrupt as error:
                self.note_damage(error)
        return await self.sync()

    async def close(self) -> None:
        try:
            await stop(*self._background)
            await self._committer.close()
            # Short-lived commands must finish these, or a checkout used only by them would never recover.
            with suppress(Error):
                if self.replica.is_damaged:
                    await self.sync()
                elif self.replica.last_confirmed and self.local.needs_compacting():
                    await self.env.offload(lambda: self.local.compact(quick=True))
        finally:
            self._is_closed = True
            self.replica.changed.notify()
            await stop(*self._readings)
            await self.replica.close()
            self.local.close()
