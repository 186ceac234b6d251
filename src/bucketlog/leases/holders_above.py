"""How a process finds the `holder_files` of its ancestors, and is fenced by them.

Any one of three traces is enough:

- `HOLDERS_VARIABLE`, to which a process adds itself when it opens a database. It then stays the same, so it reaches a
  program however that is started.
- On Linux, the ancestors that are alive, for a process that began before that, or under `env -i` or `sudo`.
- On Linux, the `holder_limit`, which also outlasts the death of every ancestor.
"""

import asyncio
import os
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache, lru_cache
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Error, LeaseLost
from bucketlog.leases.ancestry import ancestors_of, own_id, pid_of
from bucketlog.leases.grants import describe, lease_key
from bucketlog.leases.holder_files import (
    Above,
    Hold,
    HolderFile,
    Line,
    Listed,
    Listing,
    has_file,
    holders_with_files,
    read_listing,
)
from bucketlog.leases.holder_limit import LAST_PERIOD, is_under_leases, limit_of
from bucketlog.leases.notes import is_abandoned
from bucketlog.leases.parents import ParentLease
from bucketlog.leases.releases import ReleaseWait
from bucketlog.protocol.records import version_of

HOLDERS_VARIABLE: Final = "BUCKETLOG_HOLDERS"
UNFENCED: Final = 1 << 62  # as a number of losses: none of the holder's leases applies

Holders = dict[str, dict[str, int]]  # by holder and store, how many of the first losses do not apply

_SUSPENDED_LOOK_S: Final = 0.1
_NAMELESS: Final = "0"  # a holder of which only the limit tells
_WITHOUT_FILE: Final = (
    "This program was started under a Python lease, and cannot see its holder's file in /dev/shm or /tmp, so the lease "
    "counts as lost. Share those folders with it. If it is no part of that work, "
    "start it in `db.unfenced()` with its variables, or after `ulimit -Sx hard`."
)

_own_file: list[HolderFile] = []


class Descent(NamedTuple):
    """What a process's ancestors and its limit show."""

    holders: list[str]
    periods: dict[str, int]  # in which each holder started it, where that is known
    unbroken: set[str]  # the holders to which both variable and ancestors lead, so that no label has gone missing


def announce() -> None:
    """Names this process as a holder to those that it starts from now on."""
    with suppress(LeaseLost):  # a damaged variable already refuses their writes
        if own_id() not in (holders := _decode(os.environ.get(HOLDERS_VARIABLE, ""))):
            os.environ[HOLDERS_VARIABLE] = encode_holders(holders | {own_id(): {}})


def publish(line: Line, left_by_exec: Iterable[Line]) -> None:
    """It may raise `OSError`. Calls must not overlap."""
    if not _own_file:
        above = Above([], {})
        with suppress(LeaseLost):
            above = Above(list(holders_above()), own_descent().periods)
        _own_file.append(HolderFile(own_id(), [above, *left_by_exec]))
    _own_file[0].write(line)


def encode_holders(holders: Holders) -> str:
    return msgspec.json.encode(holders).decode()


@lru_cache(maxsize=8)
def _decode(text: str) -> Holders:
    try:
        return msgspec.json.decode(text, type=Holders) if text else {}
    except ValueError as error:
        raise LeaseLost(f"{HOLDERS_VARIABLE} is damaged, so the leases it leads to count as lost: {error}.") from error


def holders_above() -> Holders:
    """This process's."""
    holders = holders_of(own_descent(), os.environ)
    holders.pop(own_id(), None)
    return holders


def holders_of(descent: Descent, environ: Mapping[str, str]) -> Holders:
    """Likewise, any process's."""
    return {holder: {} for holder in descent.holders} | _decode(environ.get(HOLDERS_VARIABLE, ""))


@cache
def own_descent() -> Descent:
    return descent_of(os.getpid(), os.environ)


def descent_of(pid: int, environ: Mapping[str, str]) -> Descent:
    holders, named = ancestors_of(pid), _decode(environ.get(HOLDERS_VARIABLE, ""))
    unbroken, periods = named.keys() & holders, dict[str, int]()
    if limit := limit_of(pid):
        known = set(filter(limit.names, [*holders, *named, own_id()])) or set(filter(limit.names, holders_with_files()))
        for holder in known or [_NAMELESS] * is_under_leases(limit.period):
            listing = read_listing(holder) or Listing.of("", [])
            if listing.path or is_under_leases(limit.period):
                holders += [holder, *listing.above]
                periods |= listing.periods_above | {holder: limit.period}
    return Descent(holders, periods, unbroken)


def holders_fences(
    checkout: Checkout, holders: Holders, descent: Descent, parents: Sequence[ParentLease]
) -> list[Fence]:
    """The fences that those ancestors impose. One that has said which of its leases the work is under adds no more."""
    store_id = checkout.store_id.hex()
    fences: list[Fence] = []
    for holder, stores in holders.items():
        if (heard := stores.get(store_id, 0)) == UNFENCED:
            continue
        if (listing := read_listing(holder)) is None:
            is_labelled = any(it.is_block for it in parents)
            if is_under_leases(descent.periods.get(holder, 0)) and not (is_labelled or has_file(holder)):
                return [Refusal(_WITHOUT_FILE)]
            continue
        labels = [it for it in parents if (it.holder, it.store_id) == (holder, store_id)]
        if not any(it.binds() for it in labels):
            period = None if labels or holder in descent.unbroken else descent.periods.get(holder)
            if refusal := _refusal_after_loss(holder, listing, store_id, heard, period):
                return [Refusal(refusal)]
            leases = (it for it in listing.leases.values() if it.store_id == store_id)
            fences += (HoldersFence(checkout, holder, listing, it, heard, period) for it in leases)
    return fences


class Refusal:
    """A fence that nothing passes."""

    key, generation = lease_key(""), -1

    def __init__(self, message: str) -> None:
        self._message = message

    def check(self) -> None:
        raise LeaseLost(self._message)

    async def goes_on_after(self, generation: int) -> bool:
        return False


class HoldersFence:
    """An ancestor's lease, on a write that may be no part of its work, and so goes on once that is let go."""

    def __init__(
        self, checkout: Checkout, holder: str, listing: Listing, lease: Listed, heard: int, period: int | None
    ) -> None:
        self._checkout, self._holder, self._path, self._heard = checkout, holder, listing.path, heard
        self._lease: Listed | None = lease
        self._period = period

    @property
    def key(self) -> bytes:
        return lease_key(self._lease.name if self._lease else "")

    @property
    def generation(self) -> int:
        return self._lease.generation if self._lease else 0

    def check(self) -> None:
        if self._lease and self._lease.hold in (Hold.SUSPENDED, Hold.LOST):
            raise LeaseLost(_refusal(self._holder, self._path, self._lease.name))

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if it waited and the same grant turned out to have been renewed."""
        if self._lease is None or self._lease.hold is Hold.LOST:
            return False
        block, store_id, has_waited = self._lease.block, self._lease.store_id, self._lease.hold is Hold.SUSPENDED
        wait = ReleaseWait(self._checkout, self.key, generation)
        while True:
            has_died = is_abandoned(Path(self._path))  # asked first, so that its last words are read
            listing = read_listing(self._holder)
            if listing and _refusal_after_loss(self._holder, listing, store_id, self._heard, self._period):
                return False
            self._lease = lease = listing.leases.get(block) if listing else None
            if lease is None:
                return True
            if lease.hold is Hold.HELD:
                if has_waited or lease.generation != generation:
                    return True
                if is_closed := self._is_closed():  # the holder may be dead. The next `check` says what to do
                    self._lease = replace(lease, hold=Hold.LOST)
                return is_closed
            if has_died or lease.hold is Hold.LOST or wait.is_over:
                return False
            if lease.hold is Hold.SUSPENDED:
                await asyncio.sleep(_SUSPENDED_LOOK_S)
                has_waited, wait = True, ReleaseWait(self._checkout, self.key, generation)
            elif wait.is_still_granted:
                return has_waited
            elif await wait.finds(lease.release):
                self._lease = None
                return True

    def _is_closed(self) -> bool:
        with suppress(Error):
            view = self._checkout.local.view()
            return view.position.commit >= self.generation != version_of(view, self.key)
        return False


def _refusal_after_loss(holder: str, listing: Listing, store_id: str, heard: int, period: int | None) -> str:
    """`period` is that in which the holder started the program, if any block may have done so."""
    for it in listing.forgotten.get(store_id, ()):
        if period is not None and min(it.since, LAST_PERIOD) <= period < it.until and it.number > heard:
            return (
                f"Process {pid_of(holder)} lost {describe(it.name)}, and may have started this program for that lease. "
                "If it did not, start the program again."
            )
    loss = listing.losses.get(store_id)
    return _refusal(holder, listing.path, loss.name) if loss and loss.since is not None and loss.number > heard else ""


def _refusal(holder: str, path: str, name: str) -> str:
    advice = "have that process call `db.forget_lost_leases()`"
    return (
        f"This program descends from process {pid_of(holder)}, which lost {describe(name)}, and may be doing work "
        f"for that lease. If it is not, start it in `db.unfenced()`. Once that work has stopped, "
        f"{f'empty the file {path}' if is_abandoned(Path(path)) else advice}."
    )


def _in_forked_child() -> None:
    own_descent.cache_clear()
    while _own_file:
        _own_file.pop().disown()


os.register_at_fork(after_in_child=_in_forked_child)
