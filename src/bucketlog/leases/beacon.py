"""A record by which the first sweeper of a large fleet shows that it is alive.

The other runners get it with their polls, which are budgeted, and read the seats only once it stands still.
It is only advice, like the seats.
"""

import asyncio
import math
from contextlib import suppress
from typing import Final

import msgspec

from bucketlog.checkout import Checkout, internal_writes
from bucketlog.errors import Error
from bucketlog.leases.election import SweeperElection
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes

_KEY: Final = SYSTEM + b"sweeper-beacon"
_EVERY_S: Final = 1.0
_TIMEOUT_S: Final = 10.0
_LARGE_FLEET: Final = 400  # checkouts. Reads by fewer cost no more than the commits would


async def keep_showing(checkout: Checkout, election: SweeperElection) -> None:
    """Runs while the sweeper watches."""
    pause_s = _EVERY_S
    while True:
        await asyncio.sleep(pause_s)
        began_at = checkout.env.now()
        with suppress(Error), internal_writes():
            if election.leads_many and Polling.of(checkout.local.view()).checkouts >= _LARGE_FLEET:
                writes = Writes([_KEY], [msgspec.json.encode(round(checkout.clock.fine_time(), 3))])
                await checkout.commit(Request(writes, message="a runner watches the leases"), timeout_s=_TIMEOUT_S)
        pause_s = max(0.0, began_at + _EVERY_S - checkout.env.now())


def age_s(checkout: Checkout) -> float:
    """As the local copy shows it. Infinite if there is none, or if it is dated ahead."""
    with suppress(Error, msgspec.DecodeError):
        if entry := checkout.local.view().get(_KEY):
            age_s = checkout.clock.fine_time() - msgspec.json.decode(entry[0], type=float)
            return age_s if age_s >= 0 else math.inf
    return math.inf
