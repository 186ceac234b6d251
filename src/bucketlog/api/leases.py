"""Taking and listing leases."""

from __future__ import annotations

import math
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from bucketlog.api.base import AsyncBase, BlockingBase, LoopThread, blocking
from bucketlog.api.writes import AsyncWrites, Writes
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import InvalidInput
from bucketlog.leases.fences import fenced_by, own_fences
from bucketlog.leases.grants import DEFAULT_TTL_S, USER_LEASES, has_open_grants, user_lease
from bucketlog.protocol.documents import is_number

if TYPE_CHECKING:
    from bucketlog.leases import holder


class LeaseInfo(Struct, frozen=True):
    """An open grant."""

    name: str  # for a job, its id
    kind: str  # "lock", "job" or "upkeep"
    generation: int
    holder: str
    pid: int
    ttl: float
    granted_at: float  # Unix seconds, by the bucket's clock
    state: Literal["held", "abandoned"]  # abandoned once this checkout has seen no renewal for the TTL


class _Held:
    _lease: holder.HeldLease

    @property
    def name(self) -> str:
        return self._lease.name.removeprefix(USER_LEASES)

    @property
    def generation(self) -> int:
        """The commit that granted the lease. A later grant has a higher one, so it serves as a fencing token."""
        return self._lease.generation

    @property
    def ttl(self) -> float:
        return self._lease.ttl_s

    @property
    def is_lost(self) -> bool:
        return self._lease.is_lost

    def check(self) -> None:
        """Raises `LeaseLost` once the lease has ended. It makes no request."""
        self._lease.check()


class AsyncLease(_Held, AsyncWrites):
    """Its writes are saved only while the lease is held, whichever task makes them."""

    def __init__(self, checkout: Checkout, lease: holder.HeldLease) -> None:
        super().__init__(checkout, 0)
        self._lease = lease

    async def lost(self) -> None:
        """Returns once the lease has ended."""
        await self._lease.lost()

    def _fences(self) -> Sequence[Fence]:
        return [self._lease, *(fence for fence in own_fences(self._checkout) if fence is not self._lease)]


class Lease(_Held, Writes):
    """Its writes are saved only while the lease is held, whichever thread makes them."""

    def __init__(self, inner: AsyncLease, thread: LoopThread) -> None:
        super().__init__(inner, thread)
        self._lease = inner._lease


class AsyncLeases(AsyncBase):
    @asynccontextmanager
    async def lease(self, name: str, ttl: float = DEFAULT_TTL_S, wait: float | None = 0) -> AsyncIterator[AsyncLease]:
        """Hold the lease for a block, fencing the process's writes. `wait` is in seconds; None waits for ever.

        Entering raises unless the lease was acquired, and leaving raises `LeaseLost` if it was lost meanwhile.
        """
        checkout = self._checkout
        lease = await self._acquire(name, ttl, wait)
        try:
            with fenced_by(checkout, lease):
                yield AsyncLease(checkout, lease)
        except BaseException:
            await lease.abandon()
            raise
        await lease.finish()

    def unfenced(self) -> AbstractContextManager[None]:
        """A block whose writes to this store are no part of the work under any lease that this process holds.

        It is a plain `with`, and covers this thread or task and the tasks that it starts.
        """
        return fenced_by(self._checkout, None)

    async def leases(self) -> list[LeaseInfo]:
        """The open grants at a current commit, in order of kind and name."""
        from bucketlog.leases.observations import Observations
        from bucketlog.leases.survey import survey

        checkout = self._checkout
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

    async def run_locked(
        self, name: str, command: Sequence[str], ttl: float = DEFAULT_TTL_S, wait: float | None = None
    ) -> int:
        """What `bucketlog lock` does. It handles signals, so its event loop must be on the main thread."""
        from bucketlog.supervisor.locks import run_locked

        return await run_locked(self._checkout, user_lease(name), command, ttl, _wait_s(wait))

    async def _acquire(self, name: str, ttl: float, wait: float | None) -> holder.HeldLease:
        from bucketlog.leases.acquire import acquire

        checkout = self._checkout
        return await acquire(checkout, user_lease(name), ttl, _wait_s(wait), fences=own_fences(checkout))


class Leases(BlockingBase):
    _inner: AsyncLeases

    @contextmanager
    def lease(self, name: str, ttl: float = DEFAULT_TTL_S, wait: float | None = 0) -> Iterator[Lease]:
        """Hold the lease for a block, fencing the process's writes. `wait` is in seconds; None waits for ever.

        Entering raises unless the lease was acquired, and leaving raises `LeaseLost` if it was lost meanwhile.
        """
        checkout = self._inner._checkout
        granted: list[holder.HeldLease] = []  # a signal may come between the grant and this thread's hearing of it

        async def acquire() -> holder.HeldLease:
            granted.append(lease := await self._inner._acquire(name, ttl, wait))
            return lease

        try:
            lease = self._thread.run(acquire())
            with fenced_by(checkout, lease):
                yield Lease(AsyncLease(checkout, lease), self._thread)
        except BaseException:
            if granted and self._inner._open_checkout:
                self._thread.run(granted[0].abandon())
            raise
        if not self._inner._open_checkout:
            lease.check()
        self._thread.run(lease.finish())

    def unfenced(self) -> AbstractContextManager[None]:
        """A block whose writes to this store are no part of the work under any lease that this process holds."""
        return self._inner.unfenced()

    leases = blocking(AsyncLeases.leases)


def _wait_s(wait: object) -> float:
    if wait is None:
        return math.inf
    if not is_number(wait) or not wait >= 0:
        raise InvalidInput(f"`wait` must be 0 or more seconds, or None to wait for ever, not {wait!r}.")
    return wait
