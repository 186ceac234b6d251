"""Reads the bucket's clock closely, so that a slot starts promptly and yet never early.

A reply's date is rounded to the second, either way. Polls through one second find when it ticks over, which is enough
on S3, since that rounds up. Servers that round down list the time of a write exactly, so a fresh one bounds theirs.
"""

import asyncio
from typing import Final

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient
from bucketlog.bucket.interface import CREATE, Listed
from bucketlog.checkout import Checkout
from bucketlog.maintenance.retention import dated_rounds
from bucketlog.protocol.names import HEAD, PROBES
from bucketlog.tasks import run_all

_PROBE: Final = PROBES + "0" * 24  # named as any other, which collection deletes
_POLL_S: Final = 0.08


async def check_clock(checkout: Checkout) -> None:
    """Nothing is tried again: a failure only makes the slot up to a second or two late."""
    await run_all([_find_tick(checkout), _stamp(checkout.client)])


async def check_date(checkout: Checkout) -> list[str]:
    """Asks the log which is right, if this machine disagrees with the bucket. Gives any warning."""
    if (clock := checkout.clock).is_proven:
        return []
    head = await checkout.head()
    if not (wait_s := clock.note_log([time for time, _ in dated_rounds(head)])):
        return []
    return [
        "The bucket's date is ahead of this machine's. "
        f"For the next {wait_s:.0f} s, slots wait for this machine's. Check both clocks."
    ]


async def _find_tick(checkout: Checkout) -> None:
    until = checkout.env.now() + 1 + _POLL_S
    while checkout.env.now() < until and await checkout.poller.poll():
        await asyncio.sleep(_POLL_S)


async def _stamp(client: BucketClient) -> None:
    if _exact_time(await client.look_up(HEAD)):
        old = await client.look_up(_PROBE)
        replaces = old.etag if isinstance(old, Listed) else CREATE
        await client.bucket.put(_PROBE, client.env.random.randbytes(8), replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)
        if stamp := _exact_time(await client.look_up(_PROBE)):
            client.clock.note_stamp(stamp)


def _exact_time(entry: object) -> float | None:
    """A whole second may have been rounded."""
    return entry.modified if isinstance(entry, Listed) and not entry.modified.is_integer() else None
