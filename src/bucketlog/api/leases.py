"""A lease as its holder sees it, and the list of open grants."""

from __future__ import annotations

import asyncio
import math
import os
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from bucketlog.api.results import LeaseInfo
from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import InvalidInput, LeaseLost
from bucketlog.leases import grants
from bucketlog.leases.fencing.fences import Surroundings, inside, known_fences, new_block
from bucketlog.leases.fencing.leaving import always_left
from bucketlog.leases.fencing.unanswered import settle_from_log
from bucketlog.protocol.documents import is_number
from bucketlog.tasks import call_on, retrieve_failure, start_lazily

if TYPE_CHECKING:
    from bucketlog.leases.holding.tenure import Tenure
    from bucketlog.leases.regaining import Holding


class LeaseBlock:
    """The block of `db.lease`, and its release."""

    def __init__(self, checkout: Checkout, lease: Holding) -> None:
        self._lease, self._block = lease, new_block(checkout, lease)
        self._checkout, self._loop = checkout, asyncio.get_running_loop()
        self._releasing: asyncio.Task[None] | None = None

    @property
    def is_own(self) -> bool:
        """False in a forked child, which leaves the block, and leaves the lease to its parent."""
        return self._block.pid == os.getpid()

    @always_left
    def entered(self) -> Iterator[None]:
        with inside(self._block):
            try:
                yield
            finally:
                if self.is_own:
                    self._block.note_release(self._lease.coming_release())

    async def release(self, has_returned: bool) -> None:
        """It goes on even if the caller is cancelled."""
        if self.is_own:
            await asyncio.shield(self._start_release(has_returned))

    def leave(self) -> None:
        """Last of all, in the caller's thread. It can be repeated."""
        if self.is_own and self._releasing is None:
            call_on(self._loop, self._start_release, False)

    def _start_release(self, has_returned: bool) -> asyncio.Task[None]:
        if self._releasing is None:
            if self._block.is_releasing and not self._block.release:  # a signal's handler raised first
                self._block.note_release(self._lease.coming_release())
            self._releasing = start_lazily(self._release(has_returned))
            self._releasing.add_done_callback(retrieve_failure)
            self._releasing.add_done_callback(lambda _: settle_from_log(self._checkout, self._block))
        return self._releasing

    async def _release(self, has_returned: bool) -> None:
        lease, block = self._lease, self._block
        try:
            await (lease.finish() if has_returned else lease.abandon())
        except LeaseLost:
            block.settle(was_held=False)
            raise
        if lease.was_lost_at_end and block.release and block.release.is_in_time(self._checkout.env):
            block.settle(was_held=False)
        elif lease.is_closed and not lease.was_lost_at_end:
            block.settle(was_held=True)


class Held:
    _lease: Holding | Tenure
    _generation: int  # the first, if a job has regained it since

    @property
    def name(self) -> str:
        """The name that it was asked for by."""
        return self._lease.name.removeprefix(grants.USER_LEASES)

    @property
    def generation(self) -> int:
        """The commit that granted the lease. A later grant has a higher one, so it serves as a fencing token."""
        return self._generation

    @property
    def ttl(self) -> float:
        """The seconds without a renewal after which it ends."""
        return self._lease.ttl_s

    @property
    def is_lost(self) -> bool:
        """Whether it has ended. It makes no request."""
        return self._lease.is_lost

    def check(self) -> None:
        """Raises `LeaseLost` once the lease has ended. In a job, a blocking one first waits out an outage."""
        self._lease.check_for_good()


class AsyncLease(Held, AsyncWrites):
    """Its writes are saved only while the lease is held, whichever task makes them."""

    def __init__(self, checkout: Checkout, lease: Holding | Tenure) -> None:
        super().__init__(checkout, 0)
        self._lease, self._generation = lease, lease.generation
        self._surroundings = Surroundings(checkout, lease)

    async def held(self) -> None:
        """Like `check`, but inside a job it first waits to learn whether a lease that has lapsed can be regained."""
        while True:
            generation = self._lease.generation
            try:
                return self._lease.check()
            except LeaseLost:
                if not await self._lease.goes_on_after(generation):
                    raise

    async def lost(self) -> None:
        """Returns once the lease has ended."""
        self._require_same_process()
        await self._lease.lost()

    def _fences(self) -> Sequence[Fence]:
        callers = [fence for fence in known_fences(self._checkout) if fence is not self._lease]
        return [self._lease, *callers, *self._surroundings.fences()]


async def open_grants(checkout: Checkout, offline: bool) -> list[LeaseInfo]:
    from bucketlog.leases.watching.expiry import survey
    from bucketlog.leases.watching.observations import Observations

    if offline:
        return [LeaseInfo.of(grant, None) for grant in await checkout.read(grants.open_grants, None)]
    if not await checkout.read(grants.has_open_grants, 0):
        return []
    observations = Observations(checkout)
    observations.load()
    found = await survey(checkout, observations)
    observations.save(found.view)
    revoked = {grant.token for grant in found.seem_revoked}
    return [LeaseInfo.of(it, it.token in revoked or observations.seems_still(it)) for it in found.grants]


def wait_s(wait: object) -> float:
    if wait is None:
        return math.inf
    if not is_number(wait) or not wait >= 0:
        raise InvalidInput(f"`wait` must be 0 or more seconds, or None to wait for ever, not {wait!r}.")
    return wait
