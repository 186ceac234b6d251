"""The network between a site and the store: a round trip, and a queue in each direction that all its clients share."""

import asyncio
import time
from typing import Final, NamedTuple

from bucketlog_lab.store.server.tallies import Slot

# A transfer has one turn in the queue at a time, so transfers share the link evenly and a poll passes a download.
TURN_BYTES: Final = 64 * 1024
SHORTEST_SLEEP_S: Final = 0.0005  # the loop rounds every wait up to a millisecond


class Wire(NamedTuple):
    """One direction of a link."""

    slot: Slot
    bytes_per_s: float

    async def carry(self, size: int, ready_at: float) -> float:
        """Returns when the last byte has passed. Turns are timed from `ready_at`, so a late timer loses no capacity."""
        for start in range(0, size, TURN_BYTES):
            ready_at = self.slot.queue(ready_at, min(TURN_BYTES, size - start) / self.bytes_per_s)
            if (delay_s := ready_at - time.monotonic()) > SHORTEST_SLEEP_S:
                await asyncio.sleep(delay_s)
        return ready_at


class Route(NamedTuple):
    round_trip_s: float
    up: Wire
    down: Wire
