"""The records at one commit."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable, Iterator
from functools import partial
from itertools import chain, repeat
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar

from bucketlog.api.results import Record
from bucketlog.errors import Corrupt, Error
from bucketlog.local.view import Columns, LocalView
from bucketlog.protocol.documents import decode_value, encode_key, key_range, require_limit

if TYPE_CHECKING:
    from bucketlog.history.past import Past

T = TypeVar("T")

_RECORDS_BETWEEN_PAUSES = 1024


def read_record(view: LocalView, key: str, encoded_key: bytes) -> Record:
    position, entry = view.position, view.get(encoded_key)
    if entry is None:
        return Record(key, None, 0, position.commit, position.lineage.hex())
    return Record(key, decode_value(entry[0]), entry[1], position.commit, position.lineage.hex())


async def read_past_record(past: "Past", key: str) -> Record:
    value, version = (await past.entries([encode_key(key)]))[0] or (b"null", 0)
    return Record(key, decode_value(value), version, past.commit, past.lineage.hex())


class Scan:
    """Records in key order, all from one commit. Read it once, with `for` or `async for`."""

    def __init__(self, batches: Iterator[Columns], commit: int, lineage: str) -> None:
        self.commit = commit
        self.lineage = lineage
        first = next(batches, None)  # so that damage in a short range is met here, where the read can be retried
        self._is_empty = not (first and first[0])
        self._batches = _all_of([batch] for batch in chain([first] if first else [], batches))
        self._records = _all_of(map(partial(_records_of, commit, lineage), self._batches))
        self._until_pause = _RECORDS_BETWEEN_PAUSES
        self._reader: object = None

    def _read_by(self, reader: Iterator[T]) -> Iterator[T]:
        """Any other would get only what this one has left."""
        if self._reader is not None and self._reader is not reader:
            raise Error("This scan has already been read, or was interrupted. Scan again.")
        self._reader = reader
        return reader

    def __bool__(self) -> bool:
        """Whether it found any record, however many have been read."""
        return not self._is_empty

    def __iter__(self) -> Iterator[Record]:
        return self._read_by(self._records)

    def __next__(self) -> Record:
        return next(iter(self))

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Record:
        if not self._until_pause:
            self._until_pause = _RECORDS_BETWEEN_PAUSES
            await asyncio.sleep(0)  # a long scan must not hold up renewals
        self._until_pause -= 1
        for record in self:
            return record
        raise StopAsyncIteration

    def keys(self) -> Iterator[str]:
        """The keys alone."""
        return self._read_by(_all_of(map(bytes.decode, keys) for keys, _, _ in self._batches))

    def count(self) -> int:
        """How many records there are, without decoding them."""
        return sum(self._read_by(len(keys) for keys, _, _ in self._batches))

    def raw_batches(self) -> Iterator[Columns]:
        """Columns of UTF-8 keys, compact JSON values and versions: the fastest way through many records."""
        return self._read_by(self._batches)


def _records_of(commit: int, lineage: str, batch: Columns) -> Iterator[Record]:
    keys, values, versions = batch
    decoded = decode_value(b"[" + b",".join(values) + b"]")
    return map(Record, map(bytes.decode, keys), decoded, versions, repeat(commit), repeat(lineage))


def _all_of(groups: Iterable[Iterable[T]]) -> Iterator[T]:
    """Flattens. An exception, such as Ctrl-C, ends a generator for good, which must not pass for the last record."""
    has_ended = False

    def each() -> Iterator[Iterable[T]]:
        nonlocal has_ended
        yield from groups
        has_ended = True

    def require_end() -> None:
        if not has_ended:
            raise Error("This scan was interrupted, and cannot go on. Scan again, starting after its last key.")

    return chain(chain.from_iterable(each()), iter(require_end, None))


class View:
    """Shows one commit, however long it is read. Its reads are local and never wait."""

    def __init__(self, view: LocalView, note_damage: Callable[[Corrupt], None]) -> None:
        self.commit = view.position.commit
        self.lineage = view.position.lineage.hex()
        self._view = view
        self._note_damage = note_damage

    def get(self, key: str) -> Record:
        """The key's record. An absent key has version 0."""
        try:
            return read_record(self._view, key, encode_key(key))
        except Corrupt as error:
            raise self._damaged(error) from error

    def scan(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        end: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Scan:
        """The records whose keys have the prefix, from `start` up to but not including `end`."""
        require_limit(limit)
        return Scan(self._batches(*key_range(prefix, start, end), reverse, limit), self.commit, self.lineage)

    def _batches(self, start: bytes, end: bytes, reverse: bool, limit: int | None) -> Iterator[Columns]:
        if start >= end:
            return
        try:
            for keys, values, versions in self._view.batches(start, end, reverse):
                if limit is not None:
                    if len(keys) >= limit:
                        yield keys[:limit], values[:limit], versions[:limit]
                        return
                    limit -= len(keys)
                yield keys, values, versions
        except Corrupt as error:
            raise self._damaged(error) from error

    def _damaged(self, error: Corrupt) -> Corrupt:
        self._note_damage(error)
        return Corrupt(f"{error.problem}. It will be repaired from the bucket: read again.")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        """The files that only this view needs are freed with its last reference."""


class PendingRead(Generic[T]):
    """A read of one commit, to `await` or to enter with `async with`."""

    def __init__(
        self,
        read: Callable[[LocalView], T],
        at: int | None,
        run: Callable[[Callable[[LocalView], T], int | None], Awaitable[T]],
    ) -> None:
        self._read = read
        self._at = at
        self._run = run

    def __await__(self) -> Generator[Any, None, T]:
        return self._run(self._read, self._at).__await__()

    def __bool__(self) -> bool:
        raise TypeError("This read has not been made yet: `await` it first.")

    async def __aenter__(self) -> T:
        return await self

    async def __aexit__(self, *_: object) -> None:
        pass


class PendingScan(PendingRead[Scan]):
    """Read it with `async for`, or `await` it for a `Scan`."""

    def __aiter__(self) -> AsyncIterator[Record]:
        return _ScanOnceRead(self)


class _ScanOnceRead(AsyncIterator[Record]):
    """Not a generator, which after a failure or a timeout would seem to have no more records."""

    def __init__(self, pending: PendingScan) -> None:
        self._pending = pending
        self._scan: Scan | None = None

    async def __anext__(self) -> Record:
        if self._scan is None:
            self._scan = await self._pending
        return await anext(self._scan)

    async def aclose(self) -> None:
        self._scan = Scan(iter(()), 0, "")
