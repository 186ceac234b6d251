"""A second event loop with its own connections, for requests that must not wait for the checkout's loop."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import Any

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient, BucketHandle
from bucketlog.bucket.http.forks import hold_during_forks
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.errors import Corrupt, NotLive
from bucketlog.interpreter import short_switch_interval
from bucketlog.places.moves import find_moved
from bucketlog.protocol import names
from bucketlog.protocol.places import FORWARD_BYTES, Closed, plain_head
from bucketlog.tasks import Signal, call_on, stop
from bucketlog.threads import has_real_threads

Work = Callable[[], Coroutine[Any, Any, None]]

_RENEWALS_AT_ONCE = 200  # of the bucket's 3,500 writes a second, should every lease have a TTL of its own


class SideLoop:
    """Make and close it on the checkout's loop. Under gevent, in a simulation or a renewer, that is the only one."""

    def __init__(self, client: BucketClient, store_id: bytes, needs_thread: bool = True) -> None:
        self._client, self.env, self.store_id = client, client.env, store_id
        self._home = self._loop = asyncio.get_running_loop()
        self._tasks: dict[Work, asyncio.Task[None]] = {}
        self._closed = asyncio.Event()
        self._twin_of = client.bucket
        self._buckets = [client.bucket]  # the last is in use
        self.overslept = Signal()  # more time has passed than its timers counted
        self.renewals = asyncio.Semaphore(_RENEWALS_AT_ONCE)
        if needs_thread and client.bucket.is_portable and has_real_threads():
            self._buckets, self._loop = [client.bucket.twin()], asyncio.new_event_loop()
            hold_during_forks(self._loop)
            client.env.start_thread("bucketlog leases", self._run)

    @property
    def bucket(self) -> BucketHandle:
        """Only for that loop. It goes where the checkout's has moved to."""
        if (moved := self._client.bucket) is not self._twin_of:
            self._twin_of = moved
            self._buckets.append(moved.twin())
        return self._buckets[-1]

    async def follow_move(self) -> None:
        """Leave a closed place without waiting for the checkout's loop."""
        bucket = self.bucket
        reply = await bucket.get(names.HEAD, length=FORWARD_BYTES, timeout_s=REQUEST_TIMEOUT_S)
        with suppress(Corrupt, NotLive):  # the leases will end in their time
            try:
                plain_head(reply.body if isinstance(reply, Fetched) else b"")
            except Closed as closed:
                if not isinstance(moved := await find_moved(bucket, closed, self._client.env), Unknown):
                    self._buckets.insert(len(self._buckets) if bucket is self._buckets[-1] else -1, moved)

    async def close_former_buckets(self) -> None:
        while len(self._buckets) > 1:
            await self._buckets.pop(0).close()

    def start(self, work: Work) -> None:
        """Run `work` there, unless it is running."""
        call_on(self._loop, self._start, work)

    def cancel(self, work: Work) -> None:
        call_on(self._loop, self._cancel, work)

    def wake(self) -> None:
        """Has renewals look again at when they are due."""
        call_on(self._loop, self.overslept.notify)

    def close(self) -> None:
        call_on(self._loop, self._closed.set)

    def hurrying(self) -> AbstractContextManager[None]:
        """Wraps a request that a deadline waits for, so that the process's busy threads cannot starve it."""
        return nullcontext() if self._loop is self._home else short_switch_interval()

    def note_failure(self, what: str, failure: Unknown) -> None:
        """Nothing is logged from this loop, since a log handler may block."""
        call_on(self._home, self._client.note_failure, what, failure)

    def _start(self, work: Work) -> None:
        async def run() -> None:
            try:
                await work()
            finally:
                self._tasks.pop(work, None)

        if work not in self._tasks:
            self._tasks[work] = asyncio.create_task(run())

    def _cancel(self, work: Work) -> None:
        if task := self._tasks.pop(work, None):
            task.cancel()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        await self._closed.wait()
        await stop(*self._tasks.values())
        for bucket in self._buckets:
            await bucket.close()
        await asyncio.sleep(0)  # in which its sockets close
