"""What a client may call. Most methods are the async API's own, and take their parameters from its signatures."""

import enum
import inspect
import math
from argparse import ArgumentTypeError
from collections.abc import AsyncIterable, Callable
from contextlib import suppress
from operator import attrgetter
from typing import Any, Final, NamedTuple

from bucketlog.api.arguments import require_positive
from bucketlog.api.database import AsyncDatabase, checkout_of, with_max_staleness
from bucketlog.api.jobs import AsyncJobLedger
from bucketlog.api.results import Position
from bucketlog.api.runners import AsyncRunners
from bucketlog.api.triggers import AsyncTriggers
from bucketlog.cli.options import commit_or_moment, dated, moment, span
from bucketlog.cli.rpc.leases import ClientLeases
from bucketlog.cli.rpc.messages import NoSuchMethod, Noted, Request, bounded_list, bounded_records
from bucketlog.errors import InvalidInput, Unavailable
from bucketlog.jobs.model import MAX_WAIT_S, require_number

_ALWAYS_CURRENT: Final = {"sync", "jobs.wait", "jobs.wait_many"}
_READS_OF_THE_COPY: Final = {
    "get",
    "get_many",
    "scan",
    "ls",
    "watch",
    "jobs.list",
    "jobs.show",
    "jobs.watch",
    *_ALWAYS_CURRENT,
}
_IN_LINE: Final = {"put", "put_file", "patch", "add", "delete", "delete_prefix", "commit"}  # others wait for their ends
_PLACES: Final = "at", "after"  # the parameters that turn such a read to the log
_SPANS: Final = "delay", "ttl", "wait", "timeout", "max_staleness"


class Kind(enum.Enum):
    READ = enum.auto()
    WRITE = enum.auto()
    WAIT = enum.auto()  # it may never end, so later calls wait only for its first look, and it can be cancelled
    URGENT = enum.auto()  # it waits for no other


class Client(NamedTuple):
    db: AsyncDatabase  # with the call's own freshness
    usual_db: AsyncDatabase
    leases: ClientLeases
    cancel: Callable[[object], bool]
    end_turn: Callable[[], None]


class Method:
    """`function` is given the client, or its field `owner`, and then the parameters."""

    def __init__(
        self, kind: Kind, function: Callable[..., Any], owner: str | None = "db", is_fenceable: bool = False
    ) -> None:
        self.kind, self.function, self.owner, self.is_fenceable = kind, function, owner, is_fenceable
        self._parameters = dict(list(inspect.signature(function).parameters.items())[1:])
        for for_python_only in "type", "on_step", "progress":
            self._parameters.pop(for_python_only, None)
        self._required = [name for name, it in self._parameters.items() if it.default is it.empty]
        self._names = [*self._parameters, "max_staleness", *("lease", "generation") * is_fenceable]

    def require_fit(self, name: str, params: dict[str, Any]) -> None:
        """The API checks the rest, but takes any value as true or false."""
        for given, value in params.items():
            if given not in self._names:
                raise InvalidInput(f"`{name}` has no parameter {given[:80]!r}. It takes: {', '.join(self._names)}.")
            if (it := self._parameters.get(given)) and isinstance(it.default, bool) and not isinstance(value, bool):
                raise InvalidInput(f"`{given}` must be true or false.")
            if it and it.annotation in (str, "str") and not isinstance(value, str):
                raise InvalidInput(f"`{given}` must be text.")
        if missing := [needed for needed in self._required if needed not in params]:
            raise InvalidInput(f"`{name}` needs the parameter `{missing[0]}`.")


class Call:
    """A request that names a method, with parameters that fit it."""

    def __init__(self, request: Request, is_in_batch: bool = False) -> None:
        if (method := METHODS.get(request.method)) is None:
            raise NoSuchMethod(f"There is no method {request.method[:80]!r}. The methods are: {', '.join(METHODS)}.")
        if not isinstance(params := {} if request.params in (None, []) else request.params, dict):
            raise InvalidInput('Give parameters by name, as in "params": {"key": "a"}.')
        method.require_fit(request.method, params)
        for fields in params, *(jobs if isinstance(jobs := params.get("submit"), list) else ()):
            _turn_spans_to_seconds(fields)
        self.id, self.kind, self.keys = request.id, method.kind, _keys_of(request.method, params)
        self._name, self._method, self._params = request.method, method, params
        self.may_write = self.kind is Kind.WRITE or self._name == "lease"
        self.joins_line, self.is_in_batch = self._name in _IN_LINE, is_in_batch
        self.reads_the_copy = self._name in _READS_OF_THE_COPY and all(params.get(it) is None for it in _PLACES)
        self._caught_up: AsyncDatabase | None = None

    def must_follow(self, earlier: "Call") -> bool:
        """Reads take turns too, or a later one could show an older commit."""
        if self.kind is Kind.URGENT:
            return False
        if self.joins_line and earlier.joins_line:  # which keeps their order, once the earlier has joined it
            return earlier.is_in_batch
        if self._name == earlier._name == "lease":
            return bool(self._params["name"] == earlier._params["name"])
        if earlier._name == "watch" and self.kind is Kind.READ and self.keys is not None:
            return any(key.startswith(earlier._params.get("prefix", "")) for key in self.keys)
        return self.keys is None or earlier.keys is None or not self.keys.isdisjoint(earlier.keys)

    async def catch_up(self, db: AsyncDatabase) -> None:
        """Makes the local copy as fresh as this read asks, so that `run` need not ask the bucket."""
        max_staleness = self._with_freshness(db)._max_staleness
        await checkout_of(db).read(lambda _: None, max_staleness, may_be_thin=True)
        # Given a bound, `jobs.show` still asks the bucket about a job that the copy lacks.
        self._caught_up = with_max_staleness(db, math.inf if max_staleness else None)

    async def answer_in(self, outage: Unavailable, db: AsyncDatabase) -> object:
        """Only `status` has one."""
        from bucketlog.api.problems import out_of_reach

        if self._name != "status":
            raise outage
        status = await db.status(offline=True)
        return status if self._params.get("offline") else out_of_reach(status, "unreachable", str(outage))

    def _with_freshness(self, db: AsyncDatabase) -> AsyncDatabase:
        if (max_staleness := self._params.get("max_staleness")) not in (None, 0):
            require_positive(max_staleness, "max_staleness")
        if self._name in _ALWAYS_CURRENT:
            return with_max_staleness(db, 0)
        return with_max_staleness(db, max_staleness) if "max_staleness" in self._params else db

    async def run(self, client: Client) -> object:
        method, params = self._method, self._params
        if (db := self._caught_up or self._with_freshness(client.db)) is not client.db:
            client = client._replace(db=db)
        params.pop("max_staleness", None)
        for name, text in params.items():
            if name in ("at", "commit", "since", "until") and isinstance(text, str):
                with suppress(ArgumentTypeError):  # the API refuses it
                    is_commit = name in ("at", "commit")
                    params[name] = commit_or_moment(text) if is_commit else await dated(client.db, moment(text))
        owner = attrgetter(method.owner)(client) if method.owner else client
        if method.is_fenceable and ("lease" in params or "generation" in params):
            owner = client.leases.writes_under(params.pop("lease", None), params.pop("generation", None))
        result = method.function(owner, **params)
        if inspect.iscoroutine(result):
            result = await result
        is_listing = self.kind is Kind.READ and isinstance(result, list | AsyncIterable)
        return await bounded_list(result) if is_listing else result


def _turn_spans_to_seconds(fields: object) -> None:
    for name in _SPANS:
        if isinstance(fields, dict) and isinstance(text := fields.get(name), str):
            with suppress(ArgumentTypeError):  # the API refuses it
                fields[name] = span(text)


def _keys_of(method: str, params: dict[str, Any]) -> set[str] | None:
    """None unless it can reach only keys that it names."""
    if method in ("get", "get_file", "put", "put_file", "patch", "add", "delete"):
        return {params["key"]}
    if method not in ("get_many", "commit") or params.get("delete_prefix") or params.get("submit"):
        return None
    return {key for keys in params.values() if isinstance(keys, dict | list) for key in keys if isinstance(key, str)}


async def _scan(
    db: AsyncDatabase,
    prefix: str = "",
    start: str | None = None,
    end: str | None = None,
    reverse: bool = False,
    limit: int | None = None,
    at: int | None = None,
    where: Any = None,
    fields: Any = None,
    sort: Any = None,
    count: bool = False,
    group_by: Any = None,
    sum: Any = None,
) -> object:
    scan = await db.scan(
        prefix, start=start, end=end, reverse=reverse, limit=limit, at=at, where=where, fields=fields, sort=sort
    )
    result: object
    if count or group_by or sum:
        groups = await scan._group_by_aside(_names(group_by), _names(sum))
        result = await bounded_list(groups) if group_by else groups[0]
    else:
        result = await bounded_records(scan)
    if result != [] and not scan.warnings:
        return result
    return Noted(result, {"commit": scan.commit, "lineage": scan.lineage, "warnings": scan.warnings})


def _names(given: Any) -> list[str]:
    return given if isinstance(given, list) else [] if given is None else [given]


async def _ls(db: AsyncDatabase, prefix: str = "", limit: int | None = None, at: int | None = None) -> object:
    names = await db.ls(prefix, limit=limit, at=at)
    place = {"commit": names.commit, "lineage": names.lineage}
    return [{"name": name, **place} for name in names] or Noted([], place)


async def _sync(db: AsyncDatabase, to: int | None = None, lineage: str | None = None) -> Position:
    if to is None and lineage is None:
        return await checkout_of(db).read(lambda view: Position.of(view.position), db._max_staleness, may_be_thin=True)
    return await db.sync(to, lineage=lineage)


async def _add(
    db: AsyncDatabase, key: str, amount: float = 1, at_least: Any = None, at_most: Any = None, message: str = ""
) -> object:
    """As the command does, it gives the commit beside the total."""
    low, high = (None if bound is None else {key: bound} for bound in (at_least, at_most))
    return await db.commit(add={key: amount}, at_least=low, at_most=high, message=message)


async def _wait_for_job(client: Client, id: str, timeout: float | None = None) -> object:
    if timeout is not None:
        require_number(timeout, "timeout", 0, MAX_WAIT_S)
    if (job := await client.db.jobs.show(id)) is None or job.has_ended:
        return job
    client.end_turn()
    return await client.usual_db.jobs.wait(id, timeout)


async def _wait_for_jobs(client: Client, id_prefix: str, timeout: float | None = None) -> object:
    if timeout is not None:
        require_number(timeout, "timeout", 0, MAX_WAIT_S)
    jobs = await client.db.jobs.list(id_prefix=id_prefix)
    if not all(job.has_ended for job in jobs):
        client.end_turn()
        jobs = await client.usual_db.jobs.wait_many(id_prefix, timeout)
    return await bounded_list(jobs)


def _of_database(kind: Kind, *names: str, is_fenceable: bool = False) -> dict[str, Method]:
    return {name: Method(kind, getattr(AsyncDatabase, name), is_fenceable=is_fenceable) for name in names}


def _of_ledger(kind: Kind, *names: str) -> dict[str, Method]:
    return {f"jobs.{name}": Method(kind, getattr(AsyncJobLedger, name), "db.jobs") for name in names}


def _of_runners(kind: Kind, *names: str) -> dict[str, Method]:
    return {f"runners.{name}": Method(kind, getattr(AsyncRunners, name), "db.runners") for name in names}


METHODS: Final = {
    **_of_database(Kind.READ, "get", "get_many", "get_at", "get_file", "log", "show", "status", "leases"),
    "sync": Method(Kind.READ, _sync),
    "scan": Method(Kind.READ, _scan),
    "ls": Method(Kind.READ, _ls),
    **_of_database(Kind.WRITE, "put", "put_file", "patch", "delete", "delete_prefix", "commit", is_fenceable=True),
    "add": Method(Kind.WRITE, _add, is_fenceable=True),
    **_of_database(Kind.WRITE, "outcome", "freeze", "unfreeze"),
    **_of_database(Kind.WAIT, "watch"),
    "cancel": Method(Kind.URGENT, lambda cancel, id: cancel(id), "cancel"),
    "lease": Method(Kind.WAIT, ClientLeases.acquire, "leases"),
    "lease.renew": Method(Kind.URGENT, ClientLeases.renew, "leases"),
    "lease.release": Method(Kind.WRITE, ClientLeases.release, "leases"),
    **_of_ledger(Kind.READ, "list", "show"),
    "jobs.logs": Method(Kind.READ, lambda jobs, id: jobs.logs(id), "db.jobs"),
    **_of_ledger(Kind.WRITE, "submit", "cancel", "retry", "retry_many", "delete"),
    **_of_ledger(Kind.WAIT, "watch"),
    "jobs.wait": Method(Kind.WAIT, _wait_for_job, None),
    "jobs.wait_many": Method(Kind.WAIT, _wait_for_jobs, None),
    "triggers.list": Method(Kind.READ, AsyncTriggers.list, "db.triggers"),
    **_of_runners(Kind.READ, "aside"),
    **_of_runners(Kind.WRITE, "list", "drain", "reload", "pause", "resume"),
}
