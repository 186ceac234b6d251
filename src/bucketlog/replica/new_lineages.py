"""Holds a rewind or a recovery back from view until the bucket's dates put it in the past.

A call that has not read `head` has only those dates to tell whether the lineage came before it, and is refused if they
leave any doubt. So nobody may learn of a lineage, and start a call, while they still would.
"""

import asyncio
from typing import Final

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import CopyStatus
from bucketlog.protocol.head_read import Finding

DOUBT_S: Final = 3.0  # a lineage's date and a call's are both rounded, and take time to arrive
ROUNDING_S: Final = 1.0  # of the bucket's dates
_BEAT_S: Final = 0.25


class NewLineages:
    def __init__(self, client: BucketClient) -> None:
        self._client = client
        self._newest, self._show_at = b"", 0.0

    async def wait_to_show(self, found: Finding, stored_at: float, held: CopyStatus | None) -> None:
        """It counts as a slow transfer, so that no call with a short timeout fails on a healthy bucket."""
        client, lineage = self._client, found.header.position.lineage
        if held and held.position.lineage == lineage:
            return
        if lineage != self._newest:
            left_s = _begun_by(found, stored_at) + DOUBT_S - client.clock.time()
            self._newest, self._show_at = lineage, client.env.now() + min(DOUBT_S, left_s)
        show_at = self._show_at
        while (left_s := show_at - client.env.now()) > 0.001:
            client.bucket.traffic.moved_bytes += 1
            await asyncio.sleep(min(_BEAT_S, left_s))


async def outlast_doubt() -> None:
    """For whoever has just begun a lineage, and will tell of it without having been shown it."""
    await asyncio.sleep(DOUBT_S)


def _begun_by(found: Finding, stored_at: float) -> float:
    """The earliest date by which the reply shows its lineage to have been stored. The first has overtaken no call."""
    frames = found.head.frames if found.head else found.frames
    later = [each.time for each in frames if each.lineage == found.header.position.lineage and not each.is_reset]
    if head := found.head:
        if (lineage := head.index.lineages[-1]).fork is None:
            return 0.0
        later += [ref.position.time for ref in head.index.snapshots if ref.position.commit > lineage.commit]
        later += [segment.last_time for segment in head.index.segments if segment.last_commit > lineage.commit]
    return min([int(stored_at), *later]) + ROUNDING_S
