"""A lease as its holder sees it, and the list of open grants."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

from bucketlog.api.results import LeaseInfo
from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import InvalidInput
from bucketlog.leases.fences import own_fences
from bucketlog.leases.grants import USER_LEASES, has_open_grants
from bucketlog.protocol.documents import is_number

if TYPE_CHECKING:
    from bucketlog.leases import holder


class Held:
    _lease: holder.HeldLease

    @property
    def name(self) -> str:
        """The name that it was asked for by."""
        return self._lease.name.removeprefix(USER_LEASES)

    @property
    def generation(self) -> int:
        """The commit that granted the lease. A later grant has a higher one, so it serves as a fencing token."""
        return self._lease.generation

    @property
    def ttl(self) -> float:
        """The seconds without a renewal after which it ends."""
        return self._lease.ttl_s

    @property
    def is_lost(self) -> bool:
        """Whether it has ended. It makes no request."""
        return self._lease.is_lost

    def check(self) -> None:
        """Raises `LeaseLost` once the lease has ended. It makes no request."""
        self._lease.check()


class AsyncLease(Held, AsyncWrites):
    """Its writes are saved only while the lease is held, whichever task makes them."""

    def __init__(self, checkout: Checkout, lease: holder.HeldLease) -> None:
        super().__init__(checkout, 0)
        self._lease = lease

    async def lost(self) -> None:
        """Returns once the lease has ended."""
        await self._lease.lost()

    def _fences(self) -> Sequence[Fence]:
        return [self._lease, *(fence for fence in own_fences(self._checkout) if fence is not self._lease)]


async def open_grants(checkout: Checkout) -> list[LeaseInfo]:
    from bucketlog.leases.expiry import Observations, survey

    if not await checkout.read(has_open_grants, 0):
        return []
    observations = Observations(checkout)
    observations.load()
    found = await survey(checkout, observations)
    observations.save(found.view)
    revoked = {grant.token for grant in found.seem_revoked}
    return [
        LeaseInfo(
            name=grant.name.split("/", 1)[-1],
            kind=grant.name.split("/", 1)[0],
            generation=grant.generation,
            holder=grant.holder,
            pid=grant.pid,
            ttl=grant.ttl_s,
            granted_at=grant.granted_at,
            state="abandoned" if grant.token in revoked or observations.time_left_s(grant) <= 0 else "held",
        )
        for grant in found.grants
    ]


def wait_s(wait: object) -> float:
    if wait is None:
        return math.inf
    if not is_number(wait) or not wait >= 0:
        raise InvalidInput(f"`wait` must be 0 or more seconds, or None to wait for ever, not {wait!r}.")
    return wait
