"""Reading records, and knowing how current they are."""

from collections.abc import AsyncIterator, Awaitable, Callable, Generator
from functools import partial
from typing import Any, Generic, TypedDict, TypeVar, Unpack

from bucketlog.api.base import AsyncBase, BlockingBase, blocking
from bucketlog.api.results import Position, Record
from bucketlog.api.streams import AsyncStream, blocking_stream
from bucketlog.api.views import Scan, View, read_record
from bucketlog.checkout import LocalView
from bucketlog.errors import Unavailable
from bucketlog.protocol.documents import encode_key, require_commit_number

T = TypeVar("T")


class ScanOptions(TypedDict, total=False):
    start: str | None
    end: str | None
    reverse: bool
    limit: int | None


class Pending(Generic[T]):
    """A result to `await`, or to enter with `async with`."""

    def __init__(self, start: Callable[[], Awaitable[T]]) -> None:
        self._start = start

    def __await__(self) -> Generator[Any, None, T]:
        return self._start().__await__()

    async def __aenter__(self) -> T:
        return await self

    async def __aexit__(self, *_: object) -> None:
        pass


class PendingScan(Pending[Scan]):
    async def __aiter__(self) -> AsyncIterator[Record]:
        async for record in await self:
            yield record


class _Positions(AsyncStream[Position]):
    _shown: int | None = None

    async def _next_batch(self) -> list[Position]:
        checkout = self._database._checkout
        max_staleness = self._database._max_staleness if self._shown is None else None
        position = await checkout.read(lambda view: view.position, max_staleness)
        while position.commit == self._shown:
            position = await checkout.wait_for_round(position.round)
        self._shown = position.commit
        return [Position.of(position)]


class AsyncReads(AsyncBase):
    @property
    def position(self) -> Position:
        """Where the local copy is now, without asking the bucket."""
        return Position.of(self._checkout.position)

    async def get(self, key: str) -> Record:
        return await self._checkout.read(
            partial(read_record, key=key, encoded_key=encode_key(key)), self._max_staleness
        )

    def scan(self, prefix: str = "", **options: Unpack[ScanOptions]) -> PendingScan:
        """Records in key order, all from one commit; see `View.scan`."""
        return PendingScan(lambda: self._read(lambda view: view.scan(prefix, **options)))

    def view(self) -> Pending[View]:
        """One commit, however long you read."""
        return Pending(lambda: self._read(lambda view: view))

    async def sync(self, to: int | None = None) -> Position:
        """The position, confirmed now. With `to`, it waits up to the timeout for that commit."""
        checkout = self._checkout
        if to is not None:
            require_commit_number(to, "commit to wait for")
        position = await checkout.sync()
        give_up_at = checkout.env.now() + checkout.timeout_s
        while to is not None and position.commit < to:
            if (remaining_s := give_up_at - checkout.env.now()) <= 0:
                raise Unavailable(
                    f"Commit {to} did not arrive within {checkout.timeout_s:g} s; this checkout is at commit "
                    f"{position.commit}. Check the number, or wait longer with a larger timeout."
                )
            position = await checkout.wait_for_round(position.round, remaining_s)
        return Position.of(position)

    def follow(self) -> AsyncStream[Position]:
        """The position now, and then each time that the local copy shows a later commit."""
        return _Positions(self)

    async def _read(self, reader: Callable[[View], T]) -> T:
        checkout = self._checkout
        return await checkout.read(lambda view: reader(View(view, checkout.note_damage)), self._max_staleness)


class Reads(BlockingBase):
    _inner: AsyncReads

    @property
    def position(self) -> Position:
        """Where the local copy is now, without asking the bucket."""
        self._thread.require_same_process()
        return self._inner.position

    def get(self, key: str) -> Record:
        encoded_key = encode_key(key)
        return self._read(lambda view: read_record(view, key, encoded_key))

    def scan(self, prefix: str = "", **options: Unpack[ScanOptions]) -> Scan:
        """Records in key order, all from one commit; see `View.scan`."""
        return self._read(lambda view: View(view, self._inner._checkout.note_damage).scan(prefix, **options))

    def view(self) -> View:
        """One commit, however long you read."""
        return self._read(lambda view: View(view, self._inner._checkout.note_damage))

    sync = blocking(AsyncReads.sync)
    follow = blocking_stream(AsyncReads.follow)

    def _read(self, reader: Callable[[LocalView], T]) -> T:
        """On the caller's thread when the copy is fresh, since crossing threads costs more than the read."""
        self._thread.require_same_process()
        checkout, max_staleness = self._inner._checkout, self._inner._max_staleness
        if checkout.note_read():
            self._thread.loop.call_soon_threadsafe(checkout.wake)
        with checkout.noting_damage():
            if view := checkout.fresh_view(max_staleness):
                return reader(view)
        return self._thread.run(checkout.read(reader, max_staleness))
