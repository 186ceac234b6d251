"""The blocking form of the API. Its calls take their signatures and docstrings from the async ones that they run."""

from __future__ import annotations

import asyncio
import atexit
import os
import sys
import weakref
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from functools import partial, wraps
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, Self, TypeVar, cast, overload

from bucketlog.api.database import AsyncDatabase, AsyncDatabaseHandle, when_dropped
from bucketlog.api.jobs import AsyncJobLedger
from bucketlog.api.leases import AsyncLease, Held, LeaseBlock
from bucketlog.api.records import KeyList, read_record
from bucketlog.api.results import Names, Outcome, Position, Record, Transacted
from bucketlog.api.runners import AsyncQueues, AsyncRunners
from bucketlog.api.scans import Scan
from bucketlog.api.schedules import AsyncScheduleBook
from bucketlog.api.streams import AsyncStream, AsyncWatch, E
from bucketlog.api.thread import LoopThread, call_plainly
from bucketlog.api.transactions import Transaction
from bucketlog.api.triggers import AsyncTriggers
from bucketlog.api.views import At, PendingRead, View
from bucketlog.api.writes import AsyncWriteHandle, AsyncWrites
from bucketlog.checkout import CLOSED, Collected
from bucketlog.errors import Corrupt, Diverged, Error, LeaseLost
from bucketlog.history.events import Event, LineageChanged
from bucketlog.leases.fencing.leaving import always_left
from bucketlog.leases.grants import DEFAULT_TTL_S
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import encode_key
from bucketlog.tasks import call_on

if TYPE_CHECKING:
    from bucketlog.history.past import Past
    from bucketlog.jobs.model import Job
    from bucketlog.leases.regaining import Holding

T = TypeVar("T")
P = ParamSpec("P")

_LISTED_BY_THE_CALLER = {"delete", "delete_prefix", "submit"}  # they may read the store, which the loop cannot wait for


class _Blocking:
    def __init__(self, inner: Any, thread: LoopThread) -> None:
        self._inner = inner  # the async twin
        self._thread = thread


@overload
def _blocking(method: Callable[Concatenate[Any, P], AsyncStream[T]]) -> Callable[Concatenate[Any, P], Stream[T]]: ...
@overload
def _blocking(method: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]: ...
def _blocking(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def call(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        for name in _LISTED_BY_THE_CALLER & kwargs.keys():
            if isinstance(kwargs[name], Iterable) and not isinstance(kwargs[name], str | bytes | Mapping):
                kwargs[name] = list(kwargs[name])
        work = getattr(self._inner, method.__name__)(*args, **kwargs)
        if isinstance(work, AsyncStream):
            return Stream(work, self._thread)
        is_local = isinstance(work, PendingRead) and work._at is None
        return self._read(work._read) if is_local else self._thread.run(work)

    return call


def _documented_as(twin: object) -> Callable[[T], T]:
    def document(method: T) -> T:
        method.__doc__ = twin.__doc__
        return method

    return document


class Stream(_Blocking, Iterator[T]):
    """A batch waits in the async stream, so none is ever on its way between threads."""

    _inner: AsyncStream[T]

    def __next__(self) -> T:
        if self._inner._is_closed or (not self._inner._left and not self._thread.run(self._inner._fill())):
            raise StopIteration
        return self._inner._take()

    @_documented_as(AsyncStream.aclose)
    def close(self) -> None:
        if not sys.is_finalizing():
            self._thread.run(self._inner.aclose())


class Watch(Stream[E]):
    """The change feed. Every change up to `commit` has been yielded, so `after=feed.commit` resumes it."""

    _inner: AsyncWatch[E]

    @property
    def commit(self) -> int | None:
        """The last commit that has been wholly yielded."""
        return self._inner.commit


class _RecordWrites(_Blocking):
    _inner: AsyncWrites | AsyncWriteHandle

    put = _blocking(AsyncWrites.put)
    put_file = _blocking(AsyncWrites.put_file)
    delete = _blocking(AsyncWrites.delete)
    delete_prefix = _blocking(AsyncWrites.delete_prefix)
    patch = _blocking(AsyncWrites.patch)
    add = _blocking(AsyncWrites.add)
    commit = _blocking(AsyncWrites.commit)

    @_documented_as(AsyncWrites.transact)
    def transact(self, function: Callable[[Transaction], Any], *, message: str = "") -> Transacted:
        return self._thread.run_calling_back(
            partial(self._inner.transact, message=message), partial(call_plainly, function)
        )


@_documented_as(AsyncWriteHandle)
class WriteHandle(_RecordWrites):
    _inner: AsyncWriteHandle

    @_documented_as(AsyncWriteHandle.settle)
    def settle(self) -> Outcome:
        try:
            return self._thread.run(self._inner.settle())
        except Error:
            if not self._inner._is_closed:
                raise
        try:
            self._inner.settle().send(None)  # the loop has gone, but with a closed database it waits for nothing
        except StopIteration as ended:
            return cast(Outcome, ended.value)
        raise Error(CLOSED)


class Writes(_RecordWrites):
    _inner: AsyncWrites

    outcome = _blocking(AsyncWrites.outcome)

    @_documented_as(AsyncWrites.write)
    def write(self) -> WriteHandle:
        return WriteHandle(self._inner.write(), self._thread)


class Lease(Held, Writes):
    """Its writes are saved only while the lease is held, whichever thread makes them."""

    _inner: AsyncLease

    def __init__(self, inner: AsyncLease, thread: LoopThread) -> None:
        super().__init__(inner, thread)
        self._lease, self._generation = inner._lease, inner._generation

    @_documented_as(Held.check)
    def check(self) -> None:
        try:
            self._lease.check()
        except LeaseLost:
            with suppress(Error):  # also if this thread cannot wait, as after a fork
                self._thread.run(self._inner.held())
            super().check()


@_documented_as(AsyncJobLedger)
class JobLedger(_Blocking):
    submit = _blocking(AsyncJobLedger.submit)
    list = _blocking(AsyncJobLedger.list)
    show = _blocking(AsyncJobLedger.show)
    wait = _blocking(AsyncJobLedger.wait)
    wait_many = _blocking(AsyncJobLedger.wait_many)
    cancel = _blocking(AsyncJobLedger.cancel)
    retry = _blocking(AsyncJobLedger.retry)
    delete = _blocking(AsyncJobLedger.delete)
    cancel_many = _blocking(AsyncJobLedger.cancel_many)
    retry_many = _blocking(AsyncJobLedger.retry_many)
    logs = _blocking(AsyncJobLedger.logs)

    @_documented_as(AsyncJobLedger.watch)
    def watch(
        self,
        state: str | Iterable[str] | None = None,
        name: str | None = None,
        *,
        id_prefix: str | None = None,
        after: int | None = None,
    ) -> Watch[Job | LineageChanged]:
        async def start() -> Any:
            return await self._inner.watch(state, name, id_prefix=id_prefix, after=after)

        return Watch(self._thread.run(start()), self._thread)


@_documented_as(AsyncRunners)
class Runners(_Blocking):
    list = _blocking(AsyncRunners.list)
    drain = _blocking(AsyncRunners.drain)
    reload = _blocking(AsyncRunners.reload)
    aside = _blocking(AsyncRunners.aside)
    pause = _blocking(AsyncRunners.pause)
    resume = _blocking(AsyncRunners.resume)


@_documented_as(AsyncQueues)
class Queues(_Blocking):
    list = _blocking(AsyncQueues.list)
    pause = _blocking(AsyncQueues.pause)
    resume = _blocking(AsyncQueues.resume)


@_documented_as(AsyncScheduleBook)
class ScheduleBook(_Blocking):
    list = _blocking(AsyncScheduleBook.list)
    apply = _blocking(AsyncScheduleBook.apply)
    pause = _blocking(AsyncScheduleBook.pause)
    resume = _blocking(AsyncScheduleBook.resume)


@_documented_as(AsyncTriggers)
class Triggers(_Blocking):
    list = _blocking(AsyncTriggers.list)


class _StoreWrites(_Blocking):
    revert = _blocking(AsyncDatabase.revert)
    rewind = _blocking(AsyncDatabase.rewind)
    import_file = _blocking(AsyncDatabase.import_file)
    freeze = _blocking(AsyncDatabase.freeze)
    unfreeze = _blocking(AsyncDatabase.unfreeze)
    set_poll_budget = _blocking(AsyncDatabase.set_poll_budget)
    set_mirror = _blocking(AsyncDatabase.set_mirror)
    remove_mirror = _blocking(AsyncDatabase.remove_mirror)
    break_lease = _blocking(AsyncDatabase.break_lease)
    apply = _blocking(AsyncDatabase.apply)
    gc = _blocking(AsyncDatabase.gc)

    @property
    @_documented_as(AsyncDatabase.jobs)
    def jobs(self) -> JobLedger:
        return JobLedger(self._inner.jobs, self._thread)

    @property
    @_documented_as(AsyncDatabase.schedules)
    def schedules(self) -> ScheduleBook:
        return ScheduleBook(self._inner.schedules, self._thread)

    @property
    @_documented_as(AsyncDatabase.runners)
    def runners(self) -> Runners:
        return Runners(self._inner.runners, self._thread)

    @property
    @_documented_as(AsyncDatabase.queues)
    def queues(self) -> Queues:
        return Queues(self._inner.queues, self._thread)


@_documented_as(AsyncDatabaseHandle)
class DatabaseHandle(WriteHandle, _StoreWrites):
    pass


class Database(Writes, _StoreWrites):
    """An open checkout. `None`, `False` and empty results are confirmed answers: a failed read raises.

    Any number of threads may share it.
    """

    _inner: AsyncDatabase

    def __init__(self, inner: AsyncDatabase, thread: LoopThread) -> None:
        super().__init__(inner, thread)
        inner._owns_loop = True
        inner._checkout.line = None
        # Feeds and leases refer to the thread, and may outlive this object.
        inner._keeper = weakref.ref(thread)
        self._stop_watching = when_dropped(thread, thread.loop, partial(_close_and_stop, inner))
        _opened_by[self] = os.getpid()

    scan = _blocking(AsyncDatabase.scan)
    ls = _blocking(AsyncDatabase.ls)
    follow = _blocking(AsyncDatabase.follow)
    log = _blocking(AsyncDatabase.log)
    sync = _blocking(AsyncDatabase.sync)
    status = _blocking(AsyncDatabase.status)
    show = _blocking(AsyncDatabase.show)
    get_at = _blocking(AsyncDatabase.get_at)
    get_file = _blocking(AsyncDatabase.get_file)
    leases = _blocking(AsyncDatabase.leases)
    work = _blocking(AsyncDatabase.work)
    export = _blocking(AsyncDatabase.export)
    snapshot = _blocking(AsyncDatabase.snapshot)
    verify = _blocking(AsyncDatabase.verify)
    backup = _blocking(AsyncDatabase.backup)
    move = _blocking(AsyncDatabase.move)
    retire = _blocking(AsyncDatabase.retire)
    endpoints = _blocking(AsyncDatabase.endpoints)
    upgrade = _blocking(AsyncDatabase.upgrade)
    keep_up = _blocking(AsyncDatabase.keep_up)

    @_documented_as(AsyncDatabase.write)
    def write(self) -> DatabaseHandle:
        return DatabaseHandle(self._inner.write(), self._thread)

    @_documented_as(AsyncDatabase.close)
    def close(self) -> None:
        self._thread.close(self._inner.close)
        self._stop_watching()

    @property
    @_documented_as(AsyncDatabase.position)
    def position(self) -> Position:
        self._thread.require_same_process()
        return self._inner.position

    @_documented_as(AsyncDatabase.get)
    def get(self, key: str, *, type: Any = None) -> Record:
        encoded_key = encode_key(key)
        return self._read(lambda view: read_record(view, key, encoded_key, type))

    @_documented_as(AsyncDatabase.get_many)
    def get_many(self, keys: Iterable[str], *, at: At | None = None, type: Any = None) -> list[Record]:
        wanted = KeyList(keys, type)
        if at is None:
            return self._read(wanted.read)
        return self._thread.run(self._inner.get_many(wanted.keys, at=at, type=type))

    @property
    @_documented_as(AsyncDatabase.triggers)
    def triggers(self) -> Triggers:
        return Triggers(self._inner.triggers, self._thread)

    @_documented_as(AsyncDatabase.view)
    def view(self, at: At | None = None) -> View:
        if at is None:
            return self._read(self._inner.view()._read)
        return _PastView(self, self._thread.run(self._inner._past(at)))

    @_documented_as(AsyncDatabase.watch)
    def watch(self, prefix: str = "", after: int | None = None, *, through: int | None = None) -> Watch[Event]:
        async def start() -> AsyncWatch[Event]:
            return await self._inner.watch(prefix, after, through=through)

        return Watch(self._thread.run(start()), self._thread)

    @always_left
    @_documented_as(AsyncDatabase.lease)
    def lease(self, name: str, ttl: float = DEFAULT_TTL_S, wait: float | None = 0) -> Iterator[Lease]:
        checkout = self._inner._checkout
        granted: list[LeaseBlock] = []  # a signal may come between the grant and this thread's hearing of it

        async def acquire() -> Holding:
            granted.append(LeaseBlock(checkout, lease := await self._inner._acquire(name, ttl, wait)))
            return lease

        def can_release() -> bool:
            return bool(granted and granted[0].is_own and self._inner._open_checkout and not sys.is_finalizing())

        try:
            lease = self._thread.run(acquire())
            with granted[0].entered():
                yield Lease(AsyncLease(checkout, lease), self._thread)
                if can_release():
                    self._thread.run(lease.goes_on_after(0))  # one that is only suspended is not lost
        except BaseException:
            if can_release():
                self._thread.run(granted[0].release(has_returned=False))
            raise
        else:
            if not granted[0].is_own:
                return
            if not self._inner._open_checkout or sys.is_finalizing():
                lease.check()
            if not sys.is_finalizing():
                self._thread.run(granted[0].release(has_returned=True))
        finally:
            if granted:
                try:
                    granted[0].leave()
                except BaseException:  # from a signal's handler
                    granted[0].leave()
                    raise

    @_documented_as(AsyncDatabase.line)
    def line(self) -> AbstractContextManager[None]:
        return self._inner.line()

    @_documented_as(AsyncDatabase.unfenced)
    def unfenced(self) -> AbstractContextManager[None]:
        return self._inner.unfenced()

    def _read(self, reader: Callable[[LocalView], T]) -> T:
        """On the caller's thread when the copy is fresh, since crossing threads costs more than the read."""
        self._thread.require_same_process()
        checkout, max_staleness = self._inner._checkout, self._inner._max_staleness
        if not checkout.poller.may_lack_news:
            if checkout.poller.note_read():
                call_on(self._thread.loop, checkout.poller.wake)
            with checkout.noting_damage():
                if view := checkout.fresh_view(max_staleness, may_be_thin=True):
                    try:
                        return reader(view)
                    except Collected:
                        pass
        return self._thread.run(checkout.read(reader, max_staleness, may_be_thin=True))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _PastView(View):
    """Each read fetches what it needs."""

    def __init__(self, database: Database, past: Past) -> None:
        self.commit, self.lineage = past.commit, past.lineage.hex()
        self._database = database
        self._footing = past.footing

    def _checked(self, answer: T) -> T:
        """In another history, the commit's number means other records."""
        try:
            self._database._thread.run(self._footing.require())
        except Diverged as error:
            raise Corrupt(error.problem, advice="Take a new view.") from error
        return answer

    def get(self, key: str, *, type: Any = None) -> Record:
        return self._checked(self._database.get_at(key, self.commit, type=type))

    def get_many(self, keys: Iterable[str], *, type: Any = None) -> list[Record]:
        return self._checked(self._database.get_many(keys, at=self.commit, type=type))

    def scan(self, prefix: str = "", **options: Any) -> Scan:
        return self._checked(self._database.scan(prefix, at=self.commit, **options))

    def ls(self, prefix: str = "", *, limit: int | None = None) -> Names:
        return self._checked(self._database.ls(prefix, limit=limit, at=self.commit))


async def _close_and_stop(database: AsyncDatabase) -> None:
    try:
        await database.close()
    finally:
        asyncio.get_running_loop().stop()


_opened_by: weakref.WeakKeyDictionary[Database, int] = weakref.WeakKeyDictionary()


@atexit.register
def _hand_over() -> None:
    """A script that ends with the combiner's role would leave other writers waiting. It may owe a repair too.

    It closes nothing, since a later exit handler may still write.
    """
    for database, process in list(_opened_by.items()):
        checkout = database._inner._open_checkout
        if process == os.getpid() and checkout:
            with suppress(Error):  # another thread has closed it
                if checkout.health.has_role:
                    database._thread.run(checkout.retire())
                if checkout.health.is_damaged:
                    database._thread.run(checkout.sync())
