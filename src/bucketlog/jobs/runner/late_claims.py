"""Keeps watchers off a claim whose lease has lapsed before the job could start.

What made it late slows its repair too, and a watcher that came first would spend an attempt. This only delays a
takeover: no deadline moves, and only a heartbeat that is there and has not been ended is changed. After a minute
the heartbeat is made to say that the job never started, so that whoever takes it back spends none.
"""

import asyncio
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.jobs.runner.giving_up import give_up_openly
from bucketlog.leases.holding.held_lease import HeldLease, LeaseState
from bucketlog.tasks import run_all

_LONGEST_S: Final = 60.0  # for each grant, or a runner that cannot commit would keep the job
_LOOKS_PER_TTL: Final = 6


class LateClaims:
    """The leases that one attempt asks for before it starts."""

    def __init__(self, checkout: Checkout, ttl_s: float) -> None:
        self._checkout = checkout
        self._ttl_s = ttl_s
        self._leases: list[HeldLease] = []

    def add(self, lease: HeldLease) -> None:
        lease.is_spared = True
        self._leases.append(lease)

    def stop_sparing(self) -> None:
        for lease in self._leases:
            lease.stop_sparing()

    @property
    def count(self) -> int:
        """How many of the claims are lost, even before they could be sent."""
        return sum(lease.is_lost for lease in self._leases)

    async def keep_stirring(self) -> None:
        ends_at: dict[HeldLease, float] = {}
        while True:
            await asyncio.sleep(look_s := self._ttl_s / _LOOKS_PER_TTL)
            now, due, unused = self._checkout.env.now(), [], []
            for lease in reversed(self._leases):
                if _is_late(lease) and now < ends_at.setdefault(lease, now + _LONGEST_S):
                    due.append(lease)
                elif lease.is_lost:
                    is_owed = _is_late(lease) and not (lease.exclusion and lease.exclusion.is_unused)
                    unused += [lease] * is_owed
                    lease.stop_sparing()
                if lease.state is LeaseState.HELD:  # its grant replaced any earlier one
                    break
            await run_all([lease.heartbeat.stir(look_s / 2) for lease in due])
            await run_all([give_up_openly(self._checkout, lease, is_unused=True) for lease in unused])


def _is_late(lease: HeldLease) -> bool:
    return lease.is_lost and not lease.is_closed
