"""The leases of one client.

A client that is paused keeps its connection, so a lease is renewed only while it keeps asking. One that is silent
or gone may still be working, so its lease is never released for it: the TTL runs out.
"""

import asyncio
from collections.abc import Callable
from typing import Final

from bucketlog.api.leases import AsyncLease, wait_s
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput
from bucketlog.leases.acquire import acquire
from bucketlog.leases.fencing.fences import own_fences
from bucketlog.leases.grants import DEFAULT_TTL_S, lease_lost, user_lease
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.protocol.documents import require_commit_number

_SILENCE_SHARE: Final = 2 / 3  # of the TTL: the longest pause that any other holder is sure to get through


class ClientLeases:
    """They are in no block of Python, so they fence only the writes that name them."""

    def __init__(self, checkout: Checkout, on_wait: Callable[[], None]) -> None:
        self._checkout, self._on_wait = checkout, on_wait
        self._held: dict[str, tuple[HeldLease, asyncio.TimerHandle]] = {}

    async def acquire(self, name: str, ttl: float = DEFAULT_TTL_S, wait: float | None = 0) -> dict[str, object]:
        checkout, fences = self._checkout, own_fences(self._checkout)
        lease = await acquire(checkout, user_lease(name), ttl, wait_s(wait), fences=fences, on_wait=self._on_wait)
        self._note_asked(lease)
        return _described(name, lease)

    def renew(self, name: str, generation: int) -> dict[str, object]:
        (lease := self._named(name, generation)).check()
        self._note_asked(lease)
        return _described(name, lease)

    async def release(self, name: str, generation: int) -> None:
        lease = self._named(name, generation)
        self._held.pop(lease.name)[1].cancel()
        if lease.is_closed:  # by someone else
            lease.check()
        await lease.finish()

    def writes_under(self, name: str | None, generation: int | None) -> AsyncLease:
        if name is None or generation is None:
            raise InvalidInput("A fenced write needs both `lease` and `generation`. Nothing was written.")
        return AsyncLease(self._checkout, self._named(name, generation))

    def holds_any(self) -> bool:
        return any(not lease.is_lost for lease, _ in self._held.values())

    def stop_renewing(self) -> None:
        for lease, timer in self._held.values():
            timer.cancel()
            lease.stop("its client's connection was closed")

    def _named(self, name: str, generation: int) -> HeldLease:
        require_commit_number(generation, "generation")
        if (held := self._held.get(name := user_lease(name))) is None or held[0].generation != generation:
            raise lease_lost(name, f"this connection does not hold its generation {generation}")
        return held[0]

    def _note_asked(self, lease: HeldLease) -> None:
        if before := self._held.get(lease.name):
            before[1].cancel()
        silence_s, reason = lease.ttl_s * _SILENCE_SHARE, "its client did not renew it in time"
        self._held[lease.name] = lease, asyncio.get_running_loop().call_later(silence_s, lease.stop, reason)


def _described(name: str, lease: HeldLease) -> dict[str, object]:
    return {"name": name, "generation": lease.generation, "ttl": lease.ttl_s, "left_s": max(0.0, lease.deadline.left_s)}
