"""Creating, joining and opening checkouts."""

import math
import os
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, closing
from functools import wraps
from pathlib import Path
from typing import Any, ParamSpec, TypedDict, TypeVar, Unpack

from bucketlog.api.base import LoopThread
from bucketlog.api.database import AsyncDatabase, Database
from bucketlog.api.reads import Pending
from bucketlog.api.results import Position
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Bucket
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.checkout import DEFAULT_TIMEOUT_S, Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error, InvalidInput, Unfinished, without_advice
from bucketlog.local.folder import FOLDER_NAME, open_folder, shadow_outer_checkout
from bucketlog.progress import Progress
from bucketlog.protocol.documents import is_number

T = TypeVar("T")
P = ParamSpec("P")
Location = str | os.PathLike[str]


class ConnectionOptions(TypedDict, total=False):
    timeout: float  # seconds that a call may wait for the bucket
    environment: Environment  # clocks and randomness, for simulations
    bucket: Bucket  # in place of S3, for simulations


async def init_async(url: str, path: Location = ".", **connection: Unpack[ConnectionOptions]) -> Position:
    """Create a store, and make `path` a checkout of it."""
    from bucketlog.checkout.join import create_store, join_store

    shadow_outer_checkout(folder := _folder(path))
    async with _connected(url, connection) as client:
        await create_store(client, folder)
        try:
            return Position.of(await join_store(client, folder))
        except Error as error:
            advice = f"Run `bucketlog join {url}` to finish."
            raise Unfinished(
                f"The store was created, but not its checkout: {without_advice(error)}. {advice}"
            ) from error


async def join_async(
    url: str,
    path: Location = ".",
    *,
    set_aside: bool = False,
    progress: Progress | None = None,
    limit_download: float | None = None,
    **connection: Unpack[ConnectionOptions],
) -> Position:
    """Make `path` a current checkout of the store. Run again, it resumes.

    `set_aside` moves records that the log lacks to `.bucketlog.aside-N`, instead of refusing. `progress` is called
    with the bytes restored so far, and in all. `limit_download` is in bytes a second.
    """
    from bucketlog.checkout.join import join_store

    shadow_outer_checkout(folder := _folder(path))
    if limit_download is not None:
        require_positive(limit_download, "limit_download")
    async with _connected(url, connection) as client:
        joining = join_store(client, folder, set_aside=set_aside, progress=progress, limit_bytes_per_s=limit_download)
        return Position.of(await joining)


class Opening(Pending[AsyncDatabase]):
    async def __aenter__(self) -> AsyncDatabase:
        self._database = await self
        return self._database

    async def __aexit__(self, *_: object) -> None:
        await self._database.close()


def open_async(
    path: Location = ".",
    max_staleness: float | None = 5.0,
    *,
    follow: bool = True,
    poll_interval: float = 1.0,
    **connection: Unpack[ConnectionOptions],
) -> Opening:
    """Open the checkout in or above `path`, and follow the log until it is closed, or nothing refers to it.

    Reads are local while the bucket has confirmed the copy within `max_staleness` seconds, and otherwise catch up
    first or raise. 0 makes every read current, and None allows offline reads. With `follow=False` it makes no request
    unasked: no polling and no upkeep. A large or throttled fleet stretches `poll_interval`, which is in seconds.
    """

    async def start() -> AsyncDatabase:
        if max_staleness is not None and max_staleness != 0:
            require_positive(max_staleness, "max_staleness")
        require_positive(poll_interval, "poll_interval")
        folder, membership = open_folder(path)
        client = _client(membership.url, connection)
        checkout = Checkout(folder, bytes.fromhex(membership.store_id), client, poll_interval)
        database = AsyncDatabase(checkout, max_staleness)
        if follow:
            checkout.follow()
            database._start_upkeep()
        return database

    return Opening(start)


def run_once(function: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
    """The blocking form of an async function."""

    @wraps(function)
    def call(*args: P.args, **kwargs: P.kwargs) -> T:
        with closing(LoopThread()) as thread:
            return thread.run(function(*args, **kwargs))

    call.__name__ = call.__qualname__ = function.__name__.removesuffix("_async")
    return call


init = run_once(init_async)
join = run_once(join_async)


def open(
    path: Location = ".",
    max_staleness: float | None = 5.0,
    *,
    follow: bool = True,
    poll_interval: float = 1.0,
    **connection: Unpack[ConnectionOptions],
) -> Database:
    """The blocking form of `bucketlog.aio.open`."""
    opening = open_async(path, max_staleness, follow=follow, poll_interval=poll_interval, **connection)
    thread = LoopThread()
    try:
        return Database(thread.run(opening), thread)
    except BaseException:
        thread.close()
        raise


@asynccontextmanager
async def _connected(url: str, connection: ConnectionOptions) -> AsyncIterator[BucketClient]:
    client = _client(url, connection)
    try:
        yield client
    finally:
        await client.bucket.close()


def require_positive(number: object, name: str) -> None:
    if not is_number(number) or not 0 < number < math.inf:
        raise InvalidInput(f"`{name}` must be a number above 0, not {number!r}.")


def _client(url: str, connection: ConnectionOptions) -> BucketClient:
    for name in connection.keys() - ConnectionOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword argument {name!r}")
    require_positive(timeout := connection.get("timeout", DEFAULT_TIMEOUT_S), "timeout")
    env = connection.get("environment") or Environment()
    env.author()  # a bad one is refused before anything is written
    return BucketClient(connection.get("bucket") or S3Bucket(url, env), env, timeout)


def _folder(path: Location) -> Path:
    return Path(path).resolve() / FOLDER_NAME
