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

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Error, LeaseLost
from bucketlog.leases.fencing.ancestry import ancestors_of, own_id, pid_of
from bucketlog.leases.fencing.endings import write_ending
from bucketlog.leases.fencing.holder_files import (
    Above,
    Hold,
    HolderFile,
    LatestLoss,
    Line,
    Listed,
    Listing,
    holders_with_files,
    paths_of,
    read_listing,
)
from bucketlog.leases.fencing.holder_limit import limit_for, limit_of, set_limit
from bucketlog.leases.fencing.parents import InheritedFence, ParentLease
from bucketlog.leases.fencing.releases import ReleaseWait
from bucketlog.leases.grants import describe, lease_key
from bucketlog.leases.notes import is_abandoned
from bucketlog.protocol.records import version_of

HOLDERS_VARIABLE: Final = "BUCKETLOG_HOLDERS"
UNFENCED: Final = 1 << 62  # as the number of a loss: none of the holder's leases applies

Holders = dict[str, dict[str, int]]  # by holder and store, the number up to which its losses do not apply

_SUSPENDED_LOOK_S: Final = 0.1
_NAMELESS: Final = "0"  # a holder of which only the limit tells
_WITHOUT_FILE: Final = (
    "This program descends from a holder of Python leases, and cannot see that holder's file in /dev/shm or /tmp, so "
    "the leases count as lost. Share those folders with it. If it does no work for any of them, "
    "start it in `db.unfenced()` with its variables, or after `ulimit -Sx hard`."
)

_own_file: list[HolderFile] = []


class Descent(NamedTuple):
    """What a process's ancestors and its limit show."""

    holders: list[str]
    marked_by: list[str]  # those that are known to have files


def announce() -> None:
    """Names this process as a holder to those that it starts from now on."""
    with suppress(LeaseLost):  # a damaged variable already refuses their writes
        if own_id() not in (holders := _decode(os.environ.get(HOLDERS_VARIABLE, ""))):
            os.environ[HOLDERS_VARIABLE] = encode_holders(holders | {own_id(): {}})


def publish(line: Line, losses: Iterable[Line]) -> None:
    """A new file begins with the `losses`, which `exec` may have left. It may raise `OSError`. No calls may overlap."""
    announce()
    if not _own_file:
        above = Above([], [])
        with suppress(LeaseLost):
            above = Above(list(holders_above()), own_descent().marked_by)
        _own_file.append(HolderFile(own_id(), [above, *losses]))
    _own_file[0].write(line)
    set_limit(own_id())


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
    marked_by = list[str]()
    if limit := limit_of(pid):
        known = [it for it in {*holders, *named, own_id()} if limit_for(it) == limit]
        for holder in known or [it for it in holders_with_files() if limit_for(it) == limit] or [_NAMELESS]:
            listing = read_listing(holder) or Listing.of("", [])
            holders += [holder, *listing.above]
            marked_by += [holder, *listing.marked_by]
    return Descent(holders, marked_by)


def possible_files() -> tuple[str, ...] | None:
    """Until one of these exists, neither this process nor any above it has held a lease. None if one is known to."""
    paths = (path for holder in (own_id(), *holders_above()) for path in paths_of(holder))
    return None if own_descent().marked_by else tuple(paths)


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
            if holder in descent.marked_by and not any(it.is_block for it in parents):
                return [Refusal(_WITHOUT_FILE)]
        elif not any(it.binds() for it in parents if (it.holder, it.store_id) == (holder, store_id)):
            if loss := _loss_after(heard, listing, store_id):
                return [Refusal(_refusal(holder, loss.name))]
            leases = (it for it in listing.leases.values() if it.store_id == store_id)
            fences += (HoldersFence(checkout, holder, listing, it, heard) for it in leases)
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

    def __init__(self, checkout: Checkout, holder: str, listing: Listing, lease: Listed, heard: int) -> None:
        self._checkout, self._holder, self._path, self._heard = checkout, holder, listing.path, heard
        self._lease: Listed | None = lease
        self._is_lost = False

    @property
    def key(self) -> bytes:
        return lease_key(self._lease.name if self._lease else "")

    @property
    def generation(self) -> int:
        return self._lease.generation if self._lease else 0

    def check(self) -> None:
        if self._lease and (self._is_lost or self._lease.hold is Hold.SUSPENDED):
            raise LeaseLost(_refusal(self._holder, self._lease.name))

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if it waited and the same grant turned out to have been renewed."""
        if self._lease is None or self._is_lost:
            return False
        block, store_id, has_waited = self._lease.block, self._lease.store_id, self._lease.hold is Hold.SUSPENDED
        wait = ReleaseWait(self._checkout, self.key, generation)
        while True:
            has_died = is_abandoned(Path(self._path))  # asked first, so that its last words are read
            if (listing := read_listing(self._holder)) and _loss_after(self._heard, listing, store_id):
                return False
            self._lease = lease = listing.leases.get(block) if listing else None
            if lease is None:
                return True
            if lease.hold is Hold.HELD:
                if has_waited or lease.generation != generation:
                    return True
                self._is_lost = self._is_closed()  # the holder may be dead. The next `check` says what to do
                return self._is_lost
            if lease.hold is Hold.SUSPENDED:
                await asyncio.sleep(_SUSPENDED_LOOK_S)
                has_waited, wait = True, ReleaseWait(self._checkout, self.key, generation)
            elif wait.is_still_granted:
                return has_waited
            elif (was_held := await wait.was_held(lease.release)) is not None:
                self._lease = None if was_held else lease
                return was_held
            if has_died or wait.is_over:
                return False

    def _is_closed(self) -> bool:
        with suppress(Error):
            view = self._checkout.local.view()
            return view.position.commit >= self.generation != version_of(view, self.key)
        return False


class ParentsFence(InheritedFence):
    """If the parent has left its block's ending undecided, this settles that from the log."""

    def __init__(self, checkout: Checkout, parent: ParentLease) -> None:
        super().__init__(parent, checkout.store_id, checkout.env)
        self._checkout = checkout

    async def goes_on_after(self, generation: int) -> bool:
        if await super().goes_on_after(generation):
            return True
        parent = self.parent
        if not (self._is_undecided and self._is_ours and parent.ending_at is not None):
            return False
        for listing in filter(None, map(read_listing, holders_above())):
            for it in listing.leases.values():
                if (it.store_id, it.name, it.generation) == (parent.store_id, parent.name, parent.generation):
                    if await ReleaseWait(self._checkout, self.key, generation).was_held(it.release):
                        write_ending(Path(parent.deadline_file), parent.ending_at, it.ending_if_held)
                    self._read_ending()
        return self._is_let_go


def _loss_after(heard: int, listing: Listing, store_id: str) -> LatestLoss | None:
    return loss if (loss := listing.losses.get(store_id)) and loss.number > heard else None


def _refusal(holder: str, name: str) -> str:
    return (
        f"This program descends from process {pid_of(holder)}, which lost {describe(name)}, and may be doing work "
        "for that lease. If it is not, start it under a lease, in `db.unfenced()` or from another process."
    )


def _in_forked_child() -> None:
    own_descent.cache_clear()
    while _own_file:
        _own_file.pop().disown()


os.register_at_fork(after_in_child=_in_forked_child)
