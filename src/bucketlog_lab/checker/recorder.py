"""Wraps an async database, and records what is sent to it and what comes back. Errors are recorded, then raised."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping
from contextlib import (
    AbstractContextManager,
    AsyncExitStack,
    asynccontextmanager,
    contextmanager,
    nullcontext,
    suppress,
)
from contextvars import Context, ContextVar
from functools import partial
from types import MappingProxyType
from typing import Any

from bucketlog.errors import NotFetched
from bucketlog.leases.fencing.blocks import losses
from bucketlog_lab.checker.events import (
    Event,
    Failed,
    Held,
    Logged,
    Raised,
    Read,
    Reply,
    Seen,
    Sent,
    Started,
    Stopped,
    Watched,
)

Sink = Callable[[Event], object]

_GRANTS = "leases/"  # as the log shows their keys
_fence: ContextVar[Mapping[str, Any]] = ContextVar("fence", default=MappingProxyType({}))


def is_store_error(error: BaseException) -> bool:
    return any((kind.__module__, kind.__name__) == ("bucketlog.errors", "Error") for kind in type(error).__mro__)


def _error_name(error: BaseException) -> str:
    return next(kind.__name__ for kind in type(error).__mro__ if kind.__module__ == "bucketlog.errors")


def _seen(key: str, records: Iterable[Any], is_prefix: bool = False) -> Seen:
    return Seen(key, {record.key: (record.value, record.version) for record in records if record.exists}, is_prefix)


class Reader:
    """Notes what is read from a view or a transaction. A transaction must read before it writes."""

    def __init__(self, source: Any) -> None:
        self._source = source
        self.seen: list[Seen] = []
        self.puts: dict[str, Any] = {}
        self.deletes: list[str] = []
        self.last_asked = ""  # a key or a prefix

    def get(self, key: str) -> Any:
        self.last_asked = key
        self.seen.append(_seen(key, [record := self._source.get(key)]))
        return record

    def scan(self, prefix: str) -> list[Any]:
        self.last_asked = prefix
        self.seen.append(_seen(prefix, records := list(self._source.scan(prefix)), is_prefix=True))
        return records

    def put(self, key: str, value: object) -> None:
        self._source.put(key, value)
        self.puts[key] = value

    def delete(self, key: str) -> None:
        self._source.delete(key)
        self.deletes.append(key)


class Recorder:
    def __init__(
        self,
        db: Any,
        sink: Sink,
        *,
        name: str,
        checkout: str,
        max_staleness: float | None,
        timeout_s: float = 0.0,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """`name` is unique to the process. `max_staleness` and `timeout_s` are what the database was opened with."""
        self.db = db
        self.name = name
        self.in_doubt: dict[str, str] = {}  # the store's id for each write whose outcome is unknown
        self._sink = sink
        self._checkout = checkout
        self._max_staleness = max_staleness
        self._timeout_s = timeout_s
        self.now = clock
        self._numbers = itertools.count(1)

    def new_id(self) -> str:
        return f"{self.name}#{next(self._numbers)}"

    def record(self, kind: Callable[..., Event], **fields: Any) -> None:
        self._sink(kind(**{"at": self.now(), "checkout": self._checkout, "process": self.name, **fields}))

    @contextmanager
    def operation(self, name: str) -> Iterator[float]:
        """Gives the time it began, and records its failure."""
        began = self.now()
        try:
            yield began
        except Exception as error:
            if is_store_error(error):
                self.record(Failed, began=began, operation=name, error=_error_name(error))
            raise

    async def commit(self, **request: Any) -> Any:
        return await self.write(lambda id: self.db.commit(**request, message=id), **request)

    async def rewind(self, to: int) -> Any:
        return await self.write(lambda id: self.db.rewind(to, message=id), rewinds_to=to)

    async def revert(self, commit: int, skip_changed: bool) -> Any:
        """It must be small enough for one commit."""
        reverting = partial(self.db.revert, commit, skip_changed=skip_changed)
        return await self.write(lambda id: reverting(message=id), reverts=commit, skips_changed=skip_changed)

    async def write(self, send: Callable[[str], Awaitable[Any]], **meaning: Any) -> Any:
        """Any other write, such as an import. `send` is given its message, and `meaning` is the fields of `Sent`."""
        self.record(Sent, id=(id := self.new_id()), **meaning, **_fence.get())
        return await self._replied(id, send(id))

    async def transact(self, function: Callable[[Reader], Awaitable[object]]) -> Any:
        """`function` must write something."""
        id = self.new_id()
        self.record(Sent, id=id)

        async def recorded(transaction: Any) -> None:
            reader = Reader(transaction)
            await function(reader)
            self.record(Sent, id=id, put=reader.puts, delete=reader.deletes, seen=reader.seen, **_fence.get())

        return await self._replied(id, self.db.transact(recorded, message=id))

    async def settle(self, id: str, store_id: str) -> None:
        """Ask for the outcome of an item of `in_doubt`, which may be another process's."""
        with self.operation("outcome"):
            outcome = await self.db.outcome(store_id)
        if outcome.saved:
            self.record(Reply, id=id, status="saved", commit=outcome.commit, lineage=outcome.lineage)
        else:
            self.record(Reply, id=id, status="refused")

    async def get(self, key: str) -> Any:
        with self.operation("get") as began:
            record = await self.db.get(key)
        self._read(began, record, [_seen(key, [record])], self._max_staleness)
        return record

    async def scan(self, prefix: str) -> list[Any]:
        with self.operation("scan") as began:
            scan = await self.db.scan(prefix)
            records = [record async for record in scan]
        self._read(began, scan, [_seen(prefix, records, is_prefix=True)], self._max_staleness)
        return records

    async def view(self, function: Callable[[Reader], Awaitable[object]]) -> None:
        with self.operation("view") as began:
            view = await self.db.view()
            self._read(began, view, [], self._max_staleness)
            try:
                await function(reader := Reader(view))
            except NotFetched as error:
                holding = view._view.tables.holding
                if holding is None or reader.last_asked.encode().startswith(holding.keep):
                    raise AssertionError(f"it lacks {reader.last_asked!r}, which it keeps") from error
                await view.fetch(prefix="")
                await function(reader)
        self._read(began, view, reader.seen, None)

    async def sync(self) -> Any:
        with self.operation("sync") as began:
            position = await self.db.sync()
        self._read(began, position, [], 0)
        return position

    async def get_at(self, key: str, commit: int) -> Any:
        with self.operation("get_at") as began:
            record = await self.db.get_at(key, commit)
        self.record(Read, began=began, commit=commit, lineage=record.lineage, seen=[_seen(key, [record])], is_past=True)
        return record

    async def scan_at(self, prefix: str, commit: int) -> None:
        with self.operation("scan at") as began:
            scan = await self.db.scan(prefix, at=commit)
            seen = _seen(prefix, scan, is_prefix=True)
        self.record(Read, began=began, commit=commit, lineage=scan.lineage, seen=[seen], is_past=True)

    async def show(self, commit: int) -> None:
        with self.operation("show") as began:
            shown = await self.db.show(commit)
        old = [Seen(it.key, {it.key: (it.old_value, it.old_version)} if it.old_version else {}) for it in shown]
        self.record(Read, began=began, commit=commit - 1, seen=old, is_past=True)
        changes = [(commit, it.key, it.value, not it.deleted) for it in shown]
        self.record(Watched, prefix="", after=commit - 1, through=commit, changes=changes)

    async def watch(self, prefix: str, after: int, seconds: float) -> None:
        feed, events = self.db.watch(prefix, after), []
        try:
            with self.operation("watch"), suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    async for event in feed:
                        events.append(event)
        finally:
            whole = [event for event in events if event.commit <= feed.commit]
            changes = [(each.commit, each.key, each.value, not each.deleted) for each in whole if hasattr(each, "key")]
            rewinds = [each.commit for each in whole if not hasattr(each, "key")]
            if feed.commit > after:
                self.record(Watched, prefix=prefix, after=after, through=feed.commit, changes=changes, rewinds=rewinds)

    async def read_log(self, after: int | None = None) -> int:
        """Record the log after a commit, or all that the bucket keeps. Returns the last commit."""
        last = after or 0
        with self.operation("log"):
            async for commit in self.db.log(oldest_first=True, after=after, system=True):
                last = commit.commit
                leases = [change for change in commit.system_changes if change.key.startswith(_GRANTS)]
                changes = [] if commit.is_partial else commit.changes
                self.record(
                    Logged,
                    commit=commit.commit,
                    lineage=commit.lineage,
                    message=commit.message,
                    author=commit.author,
                    put=None if commit.is_partial else {each.key: each.value for each in changes if not each.deleted},
                    delete=[change.key for change in changes if change.deleted],
                    granted=[change.key.removeprefix(_GRANTS) for change in leases if not change.deleted],
                    closed=[change.key.removeprefix(_GRANTS) for change in leases if change.deleted],
                    rewound_to=commit.went_back_to if commit.kind == "rewind" else None,
                    recovered_from=commit.went_back_to if commit.kind == "recover" else None,
                )
        return last

    @asynccontextmanager
    async def lease(self, name: str, **options: Any) -> AsyncIterator[Any]:
        """This task's writes in the block are recorded as fenced by it."""
        async with AsyncExitStack() as stack:
            with self.operation("lease") as began:
                lease = await stack.enter_async_context(self.db.lease(name, **options))
            with self._started(f"lock/{name}", lease.generation, began):
                yield lease

    def clear_of_losses(self) -> AbstractContextManager[None]:
        """Wraps what is no work of a lost lease. Until the first loss, it goes on borrowing the process's fences."""
        checkout = getattr(self.db, "_open_checkout", None)
        has_lost = checkout and (checkout.env.process, checkout.store_id.hex()) in losses
        return self.db.unfenced() if has_lost else nullcontext()

    async def in_unrelated_task(self, writing: Coroutine[Any, Any, object]) -> None:
        """The task inherits nothing, like a pool's thread. Its writes must still be fenced as this task's are."""
        context = Context()
        context.run(_fence.set, _fence.get())
        await asyncio.create_task(writing, context=context)

    def note_held(self, lease: Any) -> None:
        at = self.now()
        if not lease.is_lost:
            self.record(Held, at=at, lease=f"lock/{lease.name}", generation=lease.generation)

    def job(self, function: Callable[[Any], Awaitable[object]]) -> Callable[[Any], Awaitable[dict[str, Any]]]:
        """A job for `db.work` that runs `function`, then gives a result that tells which attempt saved it."""

        async def recorded(job: Any) -> dict[str, Any]:
            with self._started(f"job/{job.id}", job.generation, self.now(), job=job.id, name=job.name):
                try:
                    await function(job)
                except Exception as error:
                    # A write in doubt whose rounds were collected stays unknown, however long its job waits.
                    cause = error.__context__ if type(error.__context__).__name__ == "HistoryGone" else error
                    if type(error.__cause__).__name__ == "DiskError":  # no outage kept it from reading its verdict
                        cause = error.__cause__ or cause
                    self.record(
                        Raised, generation=job.generation, error=type(cause).__name__, timeout_s=self._timeout_s
                    )
                    raise
                put = {f"result/{job.id}": (id := self.new_id())}
                self.record(Sent, id=id, put=put, job=job.id, **_fence.get())
            return {"put": put}

        return recorded

    @contextmanager
    def _started(self, lease: str, generation: int, began: float, **about_job: str) -> Iterator[None]:
        self.record(Started, began=began, lease=lease, generation=generation, **about_job)
        token = _fence.set({"lease": lease, "generation": generation})
        try:
            yield
        finally:
            _fence.reset(token)
            self.record(Stopped, generation=generation)

    def _read(self, began: float, place: Any, seen: list[Seen], staleness_s: float | None) -> None:
        self.record(Read, began=began, commit=place.commit, lineage=place.lineage, seen=seen, staleness_s=staleness_s)

    def _note_interruption(self, id: str, error: asyncio.CancelledError) -> None:
        self.record(Reply, id=id, status="unknown", error="Cancelled")

    async def _replied(self, id: str, writing: Awaitable[Any]) -> Any:
        try:
            saved = await writing
        except asyncio.CancelledError as error:
            self._note_interruption(id, error)
            raise
        except Exception as error:
            if is_store_error(error):
                is_unknown = _error_name(error) == "OutcomeUnknown"
                if is_unknown:
                    self.in_doubt[id] = error.id  # type: ignore[attr-defined]
                self.record(Reply, id=id, status="unknown" if is_unknown else "refused", error=_error_name(error))
            raise
        if saved.commit is None:  # there was nothing to write
            self.record(Reply, id=id, status="refused")
        else:
            effects = {name: getattr(saved, name, None) for name in ("totals", "deleted")}
            self.record(Reply, id=id, status="saved", commit=saved.commit, lineage=saved.lineage, **effects)
        return saved
