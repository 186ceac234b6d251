"""The records at one commit."""

import os
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar

from bucketlog.api.records import KeyList, read_record
from bucketlog.api.results import Group, Names, Record
from bucketlog.api.scans import Scan
from bucketlog.bucket.http.forks import FORKED
from bucketlog.checkout import Collected
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, Error
from bucketlog.local.view import Columns, LocalView
from bucketlog.protocol.documents import encode_key, encode_text, key_range, require_limit

if TYPE_CHECKING:
    from bucketlog.local.pins import Pins
    from bucketlog.queries.search import Search

T = TypeVar("T")
Where = Iterable[Sequence[Any]]  # each a field, an operator and a value
At = int | datetime | timedelta  # a commit, or the newest as of a date or of so long ago


class View:
    """Shows one commit, however long it is read. Its reads are local and never wait.

    In a checkout on demand they fetch what they lack. On the database's own event loop they raise `NotFetched` instead.
    """

    def __init__(
        self,
        view: LocalView,
        note_damage: Callable[[Corrupt], None],
        env: Environment | None = None,
        folder: Path | None = None,
        keeper: object = None,
    ) -> None:
        """It uses indexes only if it is given its checkout's `folder`."""
        self.commit = view.position.commit
        self.lineage = view.position.lineage.hex()
        self._view = view
        self._note_damage = note_damage
        self._env = env or Environment()
        self._folder = folder
        self._pid = os.getpid()
        self._keeper = keeper  # keeps the database open, for its fetches

    def get(self, key: str, *, type: Any = None) -> Record:
        """The key's record. An absent key has version 0."""
        try:
            return read_record(self._view, key, encode_key(key), type)
        except Corrupt as error:
            raise self._damaged(error) from error

    def get_many(self, keys: Iterable[str], *, type: Any = None) -> list[Record]:
        """A record for each key, in their order."""
        try:
            return KeyList(keys, type).read(self._view)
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
        where: Where | None = None,
        fields: Iterable[str] | None = None,
        sort: Iterable[str] | None = None,
        type: Any = None,
    ) -> Scan:
        """The records whose keys have the prefix, from `start` up to but not including `end`.

        `where` keeps those that meet each (field, operator, value), and `fields` gives only those of each value.
        `sort` orders them by those fields, from the greatest if a dash comes before the name, and then by key.
        """
        require_limit(limit)
        keys = key_range(prefix, start, end)
        search = partial(self._search, keys, reverse, limit, where, fields, sort)
        may_fetch = not self._view.always_holds(*keys)
        if where is None and fields is None and sort is None:
            scan = Scan(
                self._batches(*keys, reverse, limit),
                self.commit,
                self.lineage,
                search,
                may_be_slow=may_fetch,
                type=type,
            )
        else:
            scan = self._scan_of(search(), type)
        if may_fetch:
            next(self._batches(*keys, reverse, 1), None)  # here, where the read can be tried again
            scan._fetch = partial(self._fetch_range, *keys, reverse, None if where or sort else limit)
        return scan

    async def fetch(self, *keys: str, prefix: str | None = None) -> None:
        """For an async view of a checkout on demand: fetch those records, so that reading them needs no wait."""
        read = partial(self._view.get_many, sorted(map(encode_key, keys)))
        try:
            await self._view.fetching(partial(self._pins.keeping, read))
            if prefix is not None:
                await self._view.fetch(*key_range(prefix), False, None, self._pins)
                await self._view.fetch_filters(*key_range(prefix))
        except Corrupt as error:
            raise self._damaged(error) from error

    @cached_property
    def _pins(self) -> "Pins":
        from bucketlog.local.pins import Pins

        return Pins()

    async def _fetch_range(self, start: bytes, end: bytes, reverse: bool, limit: int | None) -> None:
        try:
            await self._view.fetch(start, end, reverse, limit, self._pins)
        except Corrupt as error:
            raise self._damaged(error) from error

    def ls(self, prefix: str = "", *, limit: int | None = None) -> Names:
        """The next level of names under the prefix: each key, or its start up to and including the next slash."""
        return Names(chain.from_iterable(self._names(prefix, limit)), self.commit, self.lineage)

    def _names(self, prefix: str, limit: int | None) -> Iterator[list[str]]:
        from bucketlog.queries.names import names_under

        require_limit(limit)
        try:
            yield from names_under(self._view, encode_text(prefix, "prefix"), limit)
        except Corrupt as error:
            raise self._damaged(error) from error

    def _search(
        self,
        keys: tuple[bytes, bytes],
        reverse: bool,
        limit: int | None,
        where: object,
        fields: object,
        sort: object = None,
    ) -> "Search":
        from bucketlog.queries.search import Question, Search

        question = Question.of(keys, reverse, limit, where, fields, sort)
        return Search(self._view, question, self._env, self._folder, self._damaged)

    def _scan_of(self, search: "Search", type: Any = None) -> Scan:
        return Scan(search.batches(), self.commit, self.lineage, lambda: search, may_be_slow=True, type=type)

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

    def _damaged(self, error: Corrupt) -> Error:
        if self._pid != os.getpid():  # only the parent keeps the files
            return Error(FORKED)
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
        at: At | None,
        run: Callable[[Callable[[LocalView], T], At | None], Awaitable[T]],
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

    def __await__(self) -> Generator[Any, None, Scan]:
        return self._fetched().__await__()

    async def _fetched(self) -> Scan:
        """With its records at hand, since a plain `for` cannot wait for them."""
        with suppress(Collected):
            return await self._fetched_once()
        return await self._fetched_once()

    async def _fetched_once(self) -> Scan:
        if (scan := await self._begun())._fetch:
            await scan._fetch()
        return scan

    def _begun(self) -> Awaitable[Scan]:
        """For a reader that fetches as it goes."""
        return self._run(self._read, self._at)

    def __aiter__(self) -> AsyncIterator[Record]:
        return _ScanOnceRead(self)

    async def count(self) -> int:
        """`Scan.count`, without holding up the event loop."""
        return (await self.group_by())[0].count

    async def sum(self, field: str) -> Any:
        """`Scan.sum`, without holding up the event loop."""
        return (await self.group_by(sum=[field]))[0].sum[field]

    async def group_by(self, *fields: str, sum: str | Iterable[str] = ()) -> list[Group]:
        """`Scan.group_by`, without holding up the event loop."""
        return await (await self._begun())._group_by_aside(fields, sum)


class _ScanOnceRead(AsyncIterator[Record]):
    """Not a generator, which after a failure or a timeout would seem to have no more records."""

    def __init__(self, pending: PendingScan) -> None:
        self._pending = pending
        self._scan: Scan | None = None

    async def __anext__(self) -> Record:
        if self._scan is None:
            begun = await self._pending._begun()
            self._scan = begun if self._scan is None else self._scan  # another task may have begun it, or closed it
        return await anext(self._scan)

    async def aclose(self) -> None:
        self._scan = Scan(iter(()), 0, "")
