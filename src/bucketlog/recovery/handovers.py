"""Takes the last `head` out of a forwarding address, once the move that left it there has finished."""

from contextlib import aclosing

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.places.departures import places_before
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import Forward, Handover, closed_head, handover_in
from bucketlog.recovery.head_status import HeadStatus, examine
from bucketlog.stored_log.end_marks import mark_end

_ANSWER_S = 5.0  # a former place may be gone, or closed to these keys


def has_opened(onward: HeadStatus, forward: Forward) -> bool:
    return not onward.is_backup and onward.round > forward.round


async def shed_handover(old: BucketClient, opened_at: int) -> None:
    """The forwarding address must stay for ever, so the last commits go where they can be deleted with the others."""
    try:
        await _shed(old, opened_at)
    except Unavailable as error:
        _warn_of_unshed(old.bucket.url, error)


async def shed_former_handovers(checkout: Checkout) -> None:
    """For an erasure. A mover may have been killed first, or have been of a release that shed none."""
    here = [checkout.url], {checkout.bucket.endpoint}
    for url in await checkout.read(lambda view: places_before(view, checkout.folder, *here), None):
        async with aclosing(checkout.client.at(url)) as old:
            old.patience_s = min(old.patience_s, _ANSWER_S)
            try:
                await _shed_if_finished(old, checkout.store_id)
            except Unavailable as error:
                _warn_of_unshed(url, error)


async def _shed_if_finished(old: BucketClient, store_id: bytes) -> None:
    forward = (found := await examine(old)).forward
    if forward and forward.endpoint is None and found.store_id == store_id and handover_in(found.body).head:
        async with aclosing(old.at(forward.url)) as onward:
            there = await examine(onward)
        if has_opened(there, forward):
            await _shed(old, there.round)
            logger.warning(
                "The last commits that were made at %s were still in its head. They are now under %s there, which no "
                "erasure reaches, so delete that.",
                old.bucket.url,
                names.LINEAGES,
            )


async def _shed(old: BucketClient, opened_at: int) -> None:
    found = await examine(old)
    if found.forward and found.forward.round < opened_at and (head := handover_in(found.body).head):
        last = HeadBytes(head).whole()
        await old.create(names.new_object("heads", last.position, old.env.random), found.body)
        shed = closed_head(last.position.store_id, found.forward, Handover())
        await mark_end(old, last.position, shed)
        await old.swap(names.HEAD, shed, found.replaces)


def _warn_of_unshed(url: str, error: Unavailable) -> None:
    logger.warning("The head of %s may still hold the last commits that were made there: %s", url, error)
