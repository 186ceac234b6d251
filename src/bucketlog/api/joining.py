"""Joining a store. This imports little, so a new process's first requests are under way while it loads the rest."""

import shlex
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import AsyncExitStack, ExitStack
from functools import wraps
from importlib import import_module
from pathlib import Path
from threading import Thread
from typing import TYPE_CHECKING, Any, NamedTuple, ParamSpec

from bucketlog.api.arguments import DEFAULT_TIMEOUT_S, Location, folder_at, new_client, require_positive
from bucketlog.api.guards import guarded
from bucketlog.api.lingering import current_settings, linger
from bucketlog.api.running_loop import RunningLoop
from bucketlog.bucket.client import BucketHandle
from bucketlog.config_file import CONFIG_NAME
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput
from bucketlog.local.folder import read_membership, shadow_outer_checkout
from bucketlog.local.holding import Keep
from bucketlog.places.configured import URL_VARIABLE, StoreTable, configured_url, read_store_table, require_one_place
from bucketlog.places.finding import Search
from bucketlog.protocol.documents import encode_text
from bucketlog.tasks import Progress, call_on

if TYPE_CHECKING:
    from bucketlog.api.results import Position

P = ParamSpec("P")


class _Joining(NamedTuple):
    search: Search
    run: Callable[[RunningLoop | None], Awaitable["Position"]]  # which leaves that loop lingering
    may_linger: bool


def _plan(
    url: str | None = None,
    path: Location | None = None,
    *,
    on_demand: bool | None = None,
    keep: Iterable[str] | None = None,
    fetch_only: bool = False,
    set_aside: bool = False,
    progress: Progress | None = None,
    limit_download: float | None = None,
    timeout: float = DEFAULT_TIMEOUT_S,
    environment: Environment | None = None,
    bucket: BucketHandle | None = None,
) -> _Joining:
    """Make `path` a current checkout of the store. Run again, it resumes.

    Without a `url` it uses BUCKETLOG_URL, or else [store] in the folder's bucketlog.toml, which then also gives the
    defaults of `on_demand` and `keep`. Only a `url` can take a checkout to another place.
    With `on_demand` it holds only the prefixes in `keep`, and fetches other records when they are needed. Joining
    again changes those prefixes, or without `on_demand` fetches the rest. `fetch_only` does that, and no catching up.
    `set_aside` moves records that the log lacks to `.bucketlog.aside-N`, instead of refusing. `progress` is called
    with the bytes restored so far, and in all. `limit_download` is in bytes a second.
    """
    folder, table, source = folder_at(path), StoreTable(), None
    if url is None:
        url, source, table = _configured(folder)
    shadow_outer_checkout(folder)
    if on_demand is None:
        on_demand = table.on_demand and not fetch_only
    if keep is None:
        keep = table.keep if on_demand else ()
    if limit_download is not None:
        require_positive(limit_download, "limit_download")
    kept = _kept_prefixes(on_demand, keep)
    if fetch_only and (on_demand or set_aside):
        raise InvalidInput("--fetch-only makes this checkout a full one. Leave out --on-demand and --set-aside.")
    may_linger = on_demand and not (environment or bucket)
    settings = current_settings() if may_linger else None
    search = Search(new_client(url, timeout, environment, bucket))

    async def run(lingering: RunningLoop | None) -> "Position":
        from bucketlog.api.results import Position
        from bucketlog.checkout.join import fetch_the_rest, join_store

        async with AsyncExitStack() as cleanup:
            cleanup.push_async_callback(search.client.aclose)
            if source and (own := read_membership(folder)) and own.url != search.url:
                cleanup.push_async_callback(search.aclose)
                await require_one_place(search, own.url, source, _spelled(kept))
            if fetch_only:
                await search.aclose()
                return Position.of(await fetch_the_rest(search.client, folder, progress, limit_download))
            joining = join_store(
                search, folder, set_aside=set_aside, progress=progress, limit_bytes_per_s=limit_download, keep=kept
            )
            position = Position.of(await joining)
            if lingering:
                linger(lingering, search.client, folder, settings)
                cleanup.pop_all()
            return position

    return _Joining(search, run, may_linger)


def _configured(folder: Path) -> tuple[str, str, StoreTable]:
    """The URL, its source, and the file's settings."""
    config = folder.with_name(CONFIG_NAME)
    try:
        named = configured_url(table := read_store_table(config), config)
    except InvalidInput:
        shadow_outer_checkout(folder)
        raise
    if named is None:  # no store was meant, so commands here may go on using a checkout above
        raise InvalidInput(
            f'Give the store\'s URL, or set {URL_VARIABLE}, or put `[store]` and `url = "s3://bucket/prefix"` '
            f"in {config}."
        )
    return *named, table


def _spelled(kept: Keep | None) -> str:
    return "" if kept is None else " --on-demand" + "".join(f" --keep {shlex.quote(it.decode())}" for it in kept)


def _kept_prefixes(on_demand: bool, keep: Iterable[str]) -> Keep | None:
    from bucketlog.protocol.judge import Prefixes

    if isinstance(keep, str | bytes) or not isinstance(keep, Iterable):
        raise InvalidInput(f"`keep` must be a list of prefixes, not {keep!r}.")
    prefixes = [encode_text(prefix, "prefix") for prefix in keep]
    if prefixes and not on_demand:
        raise InvalidInput("A full checkout keeps every prefix. Add --on-demand, or on_demand=True.")
    return tuple(Prefixes(prefixes).outermost) if on_demand else None


def _awaitable(plan: Callable[P, _Joining]) -> Callable[P, Coroutine[Any, Any, "Position"]]:
    @wraps(plan, assigned=["__doc__"])
    async def join(*args: P.args, **kwargs: P.kwargs) -> "Position":
        return await plan(*args, **kwargs).run(None)

    return join


def _import_aside(module: str) -> None:
    """Ctrl-C can leave the main thread holding Python's import lock, and every other thread's imports then hang."""
    (importing := Thread(target=import_module, args=[module], name="bucketlog-import")).start()
    importing.join()


def _blocking(plan: Callable[P, _Joining]) -> Callable[P, "Position"]:
    @wraps(plan, assigned=["__doc__"])
    def join(*args: P.args, **kwargs: P.kwargs) -> "Position":
        joining, running = plan(*args, **kwargs), RunningLoop()
        try:
            call_on(running.loop, joining.search.begin)
            _import_aside("bucketlog.api.opening")  # the caller's next need, and the requests leave time for it
            from bucketlog.api.thread import LoopThread
        except BaseException:
            call_on(running.loop, running.loop.stop)
            raise
        with ExitStack() as cleanup:
            cleanup.callback((thread := LoopThread(running)).close)
            position = thread.run(joining.run(running if joining.may_linger else None))
            if joining.may_linger:
                cleanup.pop_all()
            return position

    return join


join, join_async = guarded(_blocking(_plan)), guarded(_awaitable(_plan))
join.__qualname__, join_async.__qualname__ = "join", "join_async"  # by which they are pickled
