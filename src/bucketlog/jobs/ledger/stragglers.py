"""Code that runs on after its job has timed out or been cancelled, since nothing can stop it.

While the job's end would itself let more such code start, its runner keeps the job, unless that is blocked. Otherwise
the attempt ends, and a *mark* holds back all that the claim did: its id, its dependents, its turn and its next slot.
A mark is a lease, so it ends with the process that the code is in.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Final

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.leases.acquire import obtain
from bucketlog.leases.grants import STRAGGLER_LEASES, read_grant
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.local.view import LocalView
from bucketlog.tasks import stop

_LONGEST_PAUSE_S: Final = 2.0


def may_be_overlapped(view: LocalView, id: str, retries: int) -> bool:
    """Whether ending the attempt would let a retry start, or the next job under a limit."""
    if (entry := ledger.load(view, id)) is None:
        return False
    has_retry = entry.stored.count("failed", "timeout") < retries
    return (has_retry and entry.stored.state == "pending") or bool(view.get(keys.permit_key(id)))


def is_marked(view: LocalView, id: str) -> bool:
    return view.get(keys.straggler_key(id)) is not None


class StragglerMark:
    """Take it before the job ends, so that whoever sees the job retried sees the mark too."""

    def __init__(self, checkout: Checkout, id: str, ttl_s: float) -> None:
        self._checkout, self._name, self._ttl_s = checkout, STRAGGLER_LEASES + id, ttl_s
        self._lease: HeldLease | None = None
        self._is_broken = False

    @property
    def is_owed(self) -> bool:
        """Whether it has been taken before, and nobody has broken it."""
        return self._lease is not None and not self._is_broken

    async def take(self) -> bool:
        """One try."""
        checkout = self._checkout
        try:
            found = await checkout.read(lambda view: read_grant(view, self._name), 0)
            own = found if found and self._lease and found.token == self._lease.grant.token else None
            if own and own.broken_by:
                self._is_broken = True
            elif own or not found:
                self._lease = await obtain(checkout, self._name, self._ttl_s, revoked=own)
        except Error:
            return False
        return self._lease is not None and not self._lease.is_lost

    async def keep_until(self, ending: Callable[[], Awaitable[object]]) -> None:
        keeping = asyncio.create_task(self._keep())
        try:
            await ending()
        finally:
            await stop(keeping)
            if self._lease and not self._is_broken:
                await self._lease.abandon()

    async def _keep(self) -> None:
        while (lease := self._lease) and not self._is_broken:
            lease.is_awaited = True  # the code may keep the GIL before this can replace it
            try:
                await lease.lost()
                while not await self.take() and self._lease is lease and not self._is_broken:
                    await Retry(self._checkout.env).pause(_LONGEST_PAUSE_S, _LONGEST_PAUSE_S)
            finally:
                lease.stop_awaiting()
