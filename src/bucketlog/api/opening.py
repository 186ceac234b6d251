"""Creating, joining and opening checkouts."""

import math
import os
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import TypedDict, TypeVar, Unpack

from bucketlog.api.base import LoopThread
from bucketlog.api.database import AsyncDatabase, Database
from bucketlog.api.reads import Pending
from bucketlog.api.results import Position
from bucketlog.bucket.interface import Bucket
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput, NotRestored
from bucketlog.log.checkout import DEFAULT_TIMEOUT_S, Checkout
from bucketlog.log.folder import FOLDER_NAME, find_folder, read_membership
from bucketlog.log.progress import Progress
from bucketlog.log.remote import Remote
from bucketlog.log.replica import NOT_RESTORED
from bucketlog.protocol.documents import is_number

T = TypeVar("T")
Location = str | os.PathLike[str]


class Connection(TypedDict, total=False):
    timeout: float  # seconds that a call may wait for the bucket
    environment: Environment  # clocks and randomness, for simulations
    bucket: Bucket  # in place of S3, for simulations


class JoinOptions(Connection, total=False):
    set_aside: bool  # move records that the log lacks to `.bucketlog.aside-N`, instead of refusing
    progress: Progress | None  # called with the bytes restored so far, and in all
    limit_download: float | None  # bytes a second


class OpenOptions(Connection, total=False):
    follow: bool  # False makes no request unasked: no polling and no upkeep
    poll_interval: float  # seconds; a large or throttled fleet stretches it as it does the default of 1


async def init_async(url: str, path: Location = ".", **options: Unpack[Connection]) -> Position:
    """Create a store, and make `path` a checkout of it."""
    from bucketlog.log.membership import create_store, join_store

    async with connected(url, options) as remote:
        await create_store(remote, _folder(path))
        return Position.of(await join_store(remote, _folder(path)))


async def join_async(url: str, path: Location = ".", **options: Unpack[JoinOptions]) -> Position:
    """Make `path` a current checkout of the store. Run again, it resumes."""
    from bucketlog.log.membership import join_store

    if (limit := options.get("limit_download")) is not None:
        require_positive(limit, "limit_download")
    async with connected(url, options) as remote:
        position = await join_store(
            remote,
            _folder(path),
            set_aside=options.get("set_aside", False),
            progress=options.get("progress"),
            limit_bytes_per_s=limit,
        )
    return Position.of(position)


class Opening(Pending[AsyncDatabase]):
    async def __aenter__(self) -> AsyncDatabase:
        self._database = await self
        return self._database

    async def __aexit__(self, *_: object) -> None:
        await self._database.close()


def open_async(path: Location = ".", max_staleness: float | None = 5.0, **options: Unpack[OpenOptions]) -> Opening:
    """Open the checkout in or above `path`, and follow the log until it is closed.

    Reads are local while the bucket has confirmed the copy within `max_staleness` seconds, and otherwise catch up
    first or raise. 0 makes every read current, and None allows offline reads.
    """

    async def start() -> AsyncDatabase:
        if max_staleness is not None and max_staleness != 0:
            require_positive(max_staleness, "max_staleness")
        require_positive(poll_interval := options.get("poll_interval", 1.0), "poll_interval")
        folder = find_folder(path)
        membership = read_membership(folder)
        if membership is None:
            raise NotRestored(NOT_RESTORED)
        remote = _remote(membership.url, options)
        checkout = Checkout(folder, bytes.fromhex(membership.store_id), remote)
        checkout.follower.interval_s = poll_interval
        database = AsyncDatabase(checkout, max_staleness)
        if options.get("follow", True):
            checkout.follow()
            checkout.in_background(database._keep_up_the_store())
        return database

    return Opening(start)


def init(url: str, path: Location = ".", **options: Unpack[Connection]) -> Position:
    """Create a store, and make `path` a checkout of it."""
    return run_once(init_async(url, path, **options))


def join(url: str, path: Location = ".", **options: Unpack[JoinOptions]) -> Position:
    """Make `path` a current checkout of the store. Run again, it resumes."""
    return run_once(join_async(url, path, **options))


def open(path: Location = ".", max_staleness: float | None = 5.0, **options: Unpack[OpenOptions]) -> Database:
    """The blocking form of `bucketlog.aio.open`."""
    thread = LoopThread()
    try:
        return Database(thread.run(open_async(path, max_staleness, **options)), thread)
    except BaseException:
        thread.close()
        raise


def run_once(work: Awaitable[T]) -> T:
    with closing(LoopThread()) as thread:
        return thread.run(work)


@asynccontextmanager
async def connected(url: str, options: Connection) -> AsyncIterator[Remote]:
    remote = _remote(url, options)
    try:
        yield remote
    finally:
        await remote.bucket.close()


def require_positive(number: object, name: str) -> None:
    if not is_number(number) or not 0 < number < math.inf:
        raise InvalidInput(f"`{name}` must be a number above 0, not {number!r}.")


def _remote(url: str, options: Connection) -> Remote:
    for name in options.keys() - JoinOptions.__optional_keys__ - OpenOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword argument {name!r}")
    require_positive(timeout := options.get("timeout", DEFAULT_TIMEOUT_S), "timeout")
    env = options.get("environment") or Environment()
    env.author()  # a bad one is refused before anything is written
    return Remote(options.get("bucket") or S3Bucket(url, env), env, timeout)


def _folder(path: Location) -> Path:
    return Path(path).resolve() / FOLDER_NAME
