"""Creating, opening and recovering checkouts, which need no open database."""

from collections.abc import Awaitable, Callable, Coroutine, Generator, Sequence
from contextlib import aclosing, closing, nullcontext
from functools import partial, wraps
from typing import Any, ParamSpec, TypeVar

from bucketlog.api.administration import client_at
from bucketlog.api.arguments import DEFAULT_TIMEOUT_S, Location, folder_at, located, new_client, require_positive
from bucketlog.api.bare_checkout import open_checkout
from bucketlog.api.blocking import Database
from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.guards import guarded
from bucketlog.api.job_leases import JobLease
from bucketlog.api.lingering import take_loop
from bucketlog.api.results import Position
from bucketlog.api.thread import LoopThread
from bucketlog.bucket.client import BucketHandle
from bucketlog.bucket.traits import Traits
from bucketlog.checkout import naming_writes, outlast_doubt
from bucketlog.environment import Environment
from bucketlog.errors import Error, InvalidInput, Unfinished
from bucketlog.leases.fencing.ancestor_holders import announce
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.folder import shadow_outer_checkout
from bucketlog.places.finding import Search
from bucketlog.protocol.documents import require_message
from bucketlog.snapshots.reports import Recovery

T = TypeVar("T")
P = ParamSpec("P")


@guarded
async def init_async(
    url: str,
    path: Location | None = None,
    *,
    sse: str | None = None,
    sse_kms_key_id: str | None = None,
    timeout: float = DEFAULT_TIMEOUT_S,
    environment: Environment | None = None,
    bucket: BucketHandle | None = None,
) -> Position:
    """Create a store, and make `path` a checkout of it.

    `sse` is the server-side encryption that every writer is to ask for: "AES256", or "aws:kms" with a key's ARN.
    """
    from bucketlog.checkout.join import create_store, join_store

    shadow_outer_checkout(folder := folder_at(path))
    async with aclosing(new_client(url, timeout, environment, bucket)) as client:
        if (traits := Traits(sse, sse_kms_key_id)).sse:
            client.bucket.traits.choose(traits)
        await create_store(client, folder)
        try:
            return Position.of(await join_store(Search(client), folder))
        except Error as error:
            advice = f"Run `bucketlog join {url}` to finish."
            raise Unfinished(f"The store was created, but not its checkout: {error.problem}. {advice}") from error


class Opening:
    """A database to `await`, or to enter with `async with`."""

    def __init__(self, start: Callable[[], Awaitable[AsyncDatabase]]) -> None:
        self._start = start

    def __await__(self) -> Generator[Any, None, AsyncDatabase]:
        return self._start().__await__()

    async def __aenter__(self) -> AsyncDatabase:
        self._database = await self
        return self._database

    async def __aexit__(self, *_: object) -> None:
        await self._database.close()


def open_async(
    path: Location | None = None,
    max_staleness: float | None = 5.0,
    *,
    follow: bool = True,
    fenced: bool = True,
    poll_interval: float | None = None,
    timeout: float = DEFAULT_TIMEOUT_S,
    environment: Environment | None = None,
    bucket: BucketHandle | None = None,
) -> Opening:
    """Open the checkout in or above `path`, and follow the log until it is closed, or nothing refers to it.

    Without a `path`, this and the other calls here use BUCKETLOG_DIR, or else the current folder.
    Reads are local while the bucket has confirmed the copy within `max_staleness` seconds, and otherwise catch up
    first or raise. 0 makes every read current, and None allows offline reads. With `follow=False` it makes no request
    unasked: no polling and no upkeep. `poll_interval` is the seconds between polls, in place of the store's pace.
    A large or throttled fleet stretches it. With `fenced=False` a write is fenced only by the blocks that it is in or
    that handed it on, so that a server's one lost lease does not stop its other requests.
    `timeout` is the seconds that a call may wait for the bucket. `environment` and `bucket` are for simulations.
    """

    @guarded
    async def start() -> AsyncDatabase:
        if max_staleness is not None and max_staleness != 0:
            require_positive(max_staleness, "max_staleness")
        if poll_interval is not None:
            require_positive(poll_interval, "poll_interval")
        checkout = open_checkout(opened_at := located(path), timeout, poll_interval, environment, bucket)
        checkout.is_fenced = fenced is not False
        announce()
        database = AsyncDatabase(checkout, max_staleness, follow, opened_at)
        database._lease_methods = JobLease
        return database

    return Opening(start)


@guarded
async def recover_async(
    path: Location | None = None,
    *,
    to: str | None = None,
    endpoint: str | None = None,
    profile: str | None = None,
    force: bool = False,
    failover: bool = False,
    rehearsal: bool = False,
    discard: bool = False,
    set_aside: bool = False,
    without: Sequence[str] = (),
    output_from: str | None = None,
    sse: str | None = None,
    sse_kms_key_id: str | None = None,
    plan: Recovery | None = None,
    dry_run: bool = False,
    message: str = "",
    timeout: float = DEFAULT_TIMEOUT_S,
    environment: Environment | None = None,
    bucket: BucketHandle | None = None,
) -> Recovery:
    """Start a new lineage from this checkout, after the bucket has lost `head` or been rolled back.

    Saved writes that neither holds are lost. Raises `Conflict` if the store is healthy. If the bucket holds commits
    that it cannot keep, it raises `Diverged`, unless `discard`. It fails if an object, a former place or an endpoint
    does not answer, unless `without` names that. With `set_aside`, it starts from a later snapshot in the bucket even
    if nothing proves that to have this checkout's commits, and keeps the checkout's records in `.bucketlog/kept`.

    `plan` is the result of a dry run. It agrees to the commits that this would discard, and to its other `effects`.
    Any further effect raises `Conflict`.

    `to` starts it at another URL, with `endpoint` and `profile` as in `backup`. That must be empty, unless a move or a
    recovery there was interrupted. The old place is closed. If it cannot be checked, that raises `NotLive`. `force`
    goes on even then, or if the old place is live, and does not close it. It needs `failover`, after which the store
    warns of the old place until `retire` has closed it, or `rehearsal`. `output_from` is a backup on the new place's
    server, from which jobs' shared output is taken too. `sse` and `sse_kms_key_id` are as in `init`, or "none". They
    are needed only if the settings of encryption that it finds disagree.
    """
    from bucketlog.copies.unlisted import late_in, shared_in
    from bucketlog.jobs.output.output import pruned_in
    from bucketlog.maintenance.mirror import empty_mirrors_left
    from bucketlog.recovery.recovered_outputs import JobOutputs
    from bucketlog.recovery.recovery import recover
    from bucketlog.recovery.waivers import Waivers

    message = require_message(message)
    if to is None and (force or any(each is not None for each in (endpoint, profile, sse, sse_kms_key_id))):
        raise InvalidInput(
            "An endpoint, a profile, sse and force are for a recovery at another place. Give --to URL, or to=."
        )
    if bool(failover) + bool(rehearsal) != bool(force):
        raise InvalidInput(
            "--force, or force=, goes with exactly one of --failover, if the new store takes the old one's place, "
            "and --rehearsal, if the old one stays the real store."
        )
    if output_from is not None and (to is None or not isinstance(output_from, str)):
        raise InvalidInput("--output-from, or output_from=, takes a backup's URL, and needs --to URL, or to=.")
    if not (isinstance(without, list | tuple) and all(isinstance(name, str) for name in without)):
        raise InvalidInput("`without` must be a list of the names that errors gave.")
    if plan is not None and (discard or not isinstance(plan, Recovery)):
        raise InvalidInput("`plan` must be the result of a dry run. It takes the place of `discard`.")
    is_chosen = sse is not None or sse_kms_key_id is not None
    encryption = Traits(None if sse == "none" else sse, sse_kms_key_id) if is_chosen else None
    waivers = Waivers(force, discard, without, plan, set_aside, is_failover=bool(failover))
    outputs = JobOutputs(shared_in, late_in, pruned_in)
    async with open_async(path, None, follow=False, timeout=timeout, environment=environment, bucket=bucket) as db:
        checkout = checkout_of(db)
        async with nullcontext() if to is None else client_at(checkout.client, to, endpoint, profile) as target:
            fences, empty = ambient_fences(checkout), partial(empty_mirrors_left, checkout)
            with naming_writes():
                recovery = await recover(
                    checkout, message, dry_run, fences, target, waivers, outputs, output_from, encryption, empty
                )
                seen = checkout.health.header
                if not (dry_run or (seen and seen.position.lineage.hex() == recovery.lineage)):
                    await outlast_doubt()
            return recovery


def _blocking(function: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
    @wraps(function)
    def call(*args: P.args, **kwargs: P.kwargs) -> T:
        with closing(LoopThread()) as thread:
            return thread.run(function(*args, **kwargs))

    call.__name__ = call.__qualname__ = function.__name__.removesuffix("_async")
    return call


def _blocking_open(function: Callable[P, Opening]) -> Callable[P, Database]:
    @wraps(function)
    def open(*args: P.args, **kwargs: P.kwargs) -> Database:
        opening, thread = function(*args, **kwargs), LoopThread(take_loop())
        try:
            return Database(thread.run(opening), thread)
        except BaseException:
            thread.close()
            raise

    open.__name__ = open.__qualname__ = "open"
    return open


init = guarded(_blocking(init_async))
recover = guarded(_blocking(recover_async))
open = guarded(_blocking_open(open_async))
