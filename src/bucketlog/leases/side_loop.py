"""A second event loop with its own connections, for requests that must not wait for the checkout's loop."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from bucketlog.bucket.interface import Bucket, Unknown
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.log.remote import Remote
from bucketlog.log.signals import Signal, stop

Work = Callable[[], Coroutine[Any, Any, None]]


def call_on(loop: asyncio.AbstractEventLoop, function: Callable[..., object], *arguments: object) -> None:
    """From any thread. A loop that has closed has nobody left to tell."""
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(function, *arguments)


class SideLoop:
    """Make and close it on the checkout's loop. A simulated bucket has only that loop, so there it is shared."""

    def __init__(self, remote: Remote) -> None:
        self._remote = remote
        self._home = self._loop = asyncio.get_running_loop()
        self._tasks: dict[Work, asyncio.Task[None]] = {}
        self._closed = asyncio.Event()
        self.bucket: Bucket = remote.bucket
        self.overslept = Signal()  # more time has passed than its timers counted
        if isinstance(remote.bucket, S3Bucket):
            self.bucket, self._loop = remote.bucket.twin(), asyncio.new_event_loop()
            remote.env.start_thread("bucketlog leases", self._run)

    def start(self, work: Work) -> None:
        """Run `work` there, unless it is running."""
        call_on(self._loop, self._start, work)

    def cancel(self, work: Work) -> None:
        call_on(self._loop, self._cancel, work)

    def close(self) -> None:
        call_on(self._loop, self._closed.set)

    def note_failure(self, what: str, failure: Unknown) -> None:
        """Nothing is logged from this loop, since a log handler may block."""
        call_on(self._home, self._remote.note_failure, what, failure)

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
        await self.bucket.close()
        await asyncio.sleep(0)  # in which its sockets close
