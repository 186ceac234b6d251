"""Reads the records of a checkout that may hold the only copy of saved writes."""

from contextlib import suppress

from bucketlog.bucket.client import logger
from bucketlog.checkout.checkout import Checkout
from bucketlog.errors import Diverged
from bucketlog.local.held_records import held_records
from bucketlog.local.holding import KeyRange, not_whole
from bucketlog.local.view import LocalView
from bucketlog.protocol import divergence


async def view_to_rescue(checkout: Checkout, keys: KeyRange, *, only_held: bool = False) -> LocalView:
    """Like an offline read, but a diverged copy gives its records too."""
    if (view := await _view_as_it_is(checkout)).always_holds(*keys):
        return view
    if not only_held:
        raise not_whole("An offline export of more than a kept prefix")
    logger.warning("This export is partial: it has only the kept prefixes, and the changes of the newest commits.")
    return held_records(view)


async def _view_as_it_is(checkout: Checkout) -> LocalView:
    """Unless it lacks a write that it saved."""
    with suppress(Diverged):
        if not await checkout.read_as_is(lambda view: view.status.is_diverged):
            return await checkout.read(lambda view: view, None)
    if (view := checkout._local.view()).position.round < checkout._local.owed.highest().round:
        with suppress(Diverged):
            return await checkout.read(lambda view: view, None)
        raise divergence.lost_write()
    logger.warning("This checkout has diverged, so it may hold records that no commit in the bucket holds.")
    return view
